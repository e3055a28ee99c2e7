# A peer's stalled disk blocked a recovery

**Found by** an independent tester of the query path, a model. One aggregator's syncs took 6 s. A restarted peer was not ready after 60 s,
although three healthy sources were there, and the stalled node said that it was ready.

**Cause.** The first round is answered from memory, and each attempt took the nearest peers again. An acceptor noticed a stalled disk only after 4,096 writes.

**Fix.** A recovery or a handover avoids the sources that have let a round expire, for the first 2 s of each later attempt. If it must use one again, the timeout
doubles. An acceptor stops voting, and says why, when a sync takes over 2 s. It then rewrites its marks until a sync takes less.

**Cost.** The first attempt still takes its 4 s, and so may one more for each further stalled peer. A tester saw a node wait for two of five after its own disk error, until their stall
ended after 6 s. In the simulator it votes after 8.5 s although the stall lasts: `node_with_a_marker_recovers_while_two_peers_are_stalled_or_paused`.

**Tests.** `recovery_replaces_a_source_whose_disk_has_stalled`, `acceptor_does_not_vote_until_its_stalled_disk_syncs_in_time`.
