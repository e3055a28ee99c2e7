# A follower with a stalled disk kept a restarted node out

**Found by** an independent tester of the store, a model.

**Symptom.** In a member of three nodes, one follower's disk stalled and the other follower restarted. It was not ready for as long as the stall lasted. The leader stayed ready, but could commit nothing.

**Cause.** The admission needed the stalled node's copy. That node still answered heartbeats and probes, so the group seemed to have a quorum, and no generation started.

**Fix.** A node refuses probes while a write has taken over 2 s, and a coordinator that gets this refusal does not wait for missing nodes. A failed admission also wakes the coordinator.
The attested majority then starts a generation, under the same rules as if the node were down. Refusing heartbeats instead would end all lookups whenever a shared volume stalls.

The reproduction showed a second fault. The coordinator compared a report from before its run's admission with its state after it, and so restarted a new voter whenever one probe was slow. It now reads its state first. `run_that_is_admitted_during_its_probes_is_not_restarted` shows that race.

**Limit.** The stalled node and the restarted one must both be later than release 0.4.0.

**Test.** `restarted_node_rejoins_while_a_follower_has_a_stalled_disk`.
