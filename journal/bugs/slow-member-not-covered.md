# A member whose links stayed slow was neither live nor covered

**Found by** an independent tester of queries, a model. The simulator's new tests found the two variants.

**How it showed.** 16 s after a member's round trip rose to 220 ms, every verdict left out that member and its cohort, and took 188 ms. The same happened if only its
node 0 was slow, or only its link to one aggregator. An aggregator with slow links to all members kept its share of queries for up to 16 s, and lost them.

**Cause.** A response was late only beyond its node's own round trip, which is the least of the last 8 to 16 s. Once that had absorbed the delay, the node was on
time until after the cut-off, so neither siblings nor holders were asked. Gateways weighted coordinators by the same minimum.

**Fix.**

- A round trip is allowed only up to 50 ms above the median member's and the k-th nearest member's. The rest is a delay, known before the request is sent, and such a member
  no longer sets the expected time of a batch, or counts among those that the coordinator reaches.
- A member whose round trip would miss a cut-off that the median member can meet is covered from the start. This matters on regional links, where less than 50 ms is spare.
  A first version used the response time with its queues. It added 5% of bytes near capacity, and failed two load tests.
- A member's nodes are ranked by round trip before number.
- A gateway counts a delay of both of an aggregator's last two pings, less 16 ms, as that aggregator's delay.

**The admission window.** These changes moved several of the simulator's timing tests just past their limits. Nearly all of the losses were refusals by windows that had no cause, or that outlasted it:

- A forwarding node's only samples of delay were its timeouts, so a few of them looked like a queue. Its answers are now samples too.
- A node that became the uplink node took its siblings' queries for a surge. That now needs a queue in hops 1 and 2.
- A new window was sized for queries without any delay, and did not grow while the delay stayed near its target, although nothing timed out. It now starts with room for the target delay, and grows until it first meets timeouts.

**Cost.** A member over 50 ms farther than the rest causes a cover in most batches. One that is over 150 ms farther is not waited for, even if it has no cover.

**Tests.** `testing/simulator/tests/slow_nodes.rs`. Four of its ten tests failed before this fix and that of the [uplink node](slow-uplink-blocks-member.md).
