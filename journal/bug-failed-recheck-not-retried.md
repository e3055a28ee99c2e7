# A repeated call that failed at every instance was dropped

**Found by** the independent tester of the clients, a model.

**Symptom.** A polling service was down for 6 s at a report's round. The fallback level stayed until the next round, and no status showed an error.

**Cause.** Only a timeout queued the hashes again.

**Fix.** The leader retries them every second. An instance that has just started may not have its cases yet, so a level that a retry changes gets all rounds again.
Followers [commit no retry](bug-recheck-retry-regressions.md), because their late replies would overwrite the leader's.

**Cost.** During an outage of its instance, the leader keeps up to 262,144 failed hashes in memory.

**Test.** `failed_recheck_is_retried_before_the_next_round`.
