# A repeated call that failed at every instance was dropped

**Found by** the independent tester of the clients, a model.

**Symptom.** A polling service was down for 6 s at a report's round. The fallback level stayed until the next round, and no status showed an error.

**Cause.** Only a timeout queued the hashes again.

**It is open.** [Two attempts](recheck-retry-regressions.md) ended it, caused other wrong levels, and were undone.

**Test.** The known issue `failed_recheck_is_not_retried.py`.
