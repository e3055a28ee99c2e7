# No follower took over the repeated calls

**Found by** the independent tester of the clients and scoring, a model.

**Symptom.** The leader's instance of a polling service stopped after the first call for a report. The fallback level stayed, and no status showed an error.

**Cause.** Rechecks leave no replicated state, so followers saw no stall, and the leader dropped a failed round. It also dropped a whole round for one refused identifier,
and the identifiers beyond a batch's size in bytes.

**Fix.** After a failed call the leader sends the due hashes to its peers, which call their own instances (`rescoring/rechecker.rs`). A node shows the error, and probes its instance each second until it answers.
Rechecks are bisected like other calls, and an excess waits for the next batch.

| rejected | why |
|---|---|
| The leader requests a sweep, which followers take over. | Each restart of a service would cost a sweep, which can take hours to reach the report. |
| Every node rechecks. | Instances that poll at different times would overwrite each other's levels without any fault. |

**Cost.** One more request in `nilhaven-store/4`, which no release has yet. Peers of 0.4.0 are not asked.

**Second pass.** The independent tester of this fix, a model, found that an instance that hangs delayed the takeover by 90 s, because the bisection first tried eight controls.
A recheck now fails at its first timeout, and only halves its batch. The controls also had device forms that no report names.

**Tests.** `recheck_fails_at_its_first_timeout`, `follower_takes_over_rechecks_while_the_service_of_the_leader_is_unavailable` and `identifier_that_a_recheck_refuses_does_not_block_the_others`.
