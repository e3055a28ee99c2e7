# A slow uplink node made its healthy siblings refuse queries

**Found by** an independent tester of queries, a model.

**How it showed.** With 140 ms between node 0 and the aggregators, its two healthy siblings refused 85 to 89 of 100 queries, retries included, for as long as that lasted.

**Cause.** Siblings forwarded to the lowest node that reached the committee, however slowly.

**Fix.** Twice a second, each node tells its siblings its recent round trip to a quorum. Only a node within 16 ms of the fastest gets their queries, and a slower
one forwards its own. A fixed limit would not do: 70 ms is harmless in one data centre, and loses most queries on regional links.

**Cost.** One more message, which only `nilhaven-query/4` has. A sibling of 0.4.0 counts as fast.

**Test.** `siblings_replace_an_uplink_node_with_slow_links` in the simulator.
