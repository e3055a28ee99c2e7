# A member's availability and latency for a month

**Problem.** A consortium that charges fees or sets service levels needs each member's record. Aggregators exported only the current state.

| option | why not |
|---|---|
| Prometheus queries over the existing metrics | The default retention is 15 days, and the report would exist only where somebody runs that server. |
| count the members of each decision | It is exact for queries, but the log is kept only for the retention period, has no times, and says nothing of idle hours. |
| time every response | It adds work to the step thread, which limits the rate. |
| **sample what the coordinator already estimates, once a second** | Chosen. It misses stalls between two samples, and an idle coordinator knows only the round trip and the last delay. |

A month is one JSON file of counts. The node keeps only the unsaved samples in memory, and a save reads, adds and replaces. So an unreadable file is never overwritten, and there is no
state to load at a start or at midnight. Aggregators do not merge their views: a cut link is one aggregator's fact, and an operator should see that they differ.

The first draft took "covered" from the cover plan, which only says that a table is published. It counted a member as covered while all of its holders were down.
