# A member that stopped right after an import stayed uncovered

**Found by** an independent tester of standby answers, a model.

**Symptom.** All nodes got SIGTERM after an import. The followers exited at once, and the leader exited withdrawn after 8 s.

**Cause.** A rebuild commits its shards in the store, which needs a quorum, but only the leader waited for it.

**Fix.** A stopping follower keeps its store running while its member is withdrawn, for the same 8 s.

**Cost.** Stopping any node of a withdrawn member takes up to 8 s.

**Test.** `follower_keeps_its_store_running_until_a_withdrawal_ends` in crates/publishing/tests/simulation.
