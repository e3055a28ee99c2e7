# The retries of repeated calls caused three regressions

**Found by** the independent tester of the [retries](bug-failed-recheck-not-retried.md), a model.

| symptom | cause | fix |
|---|---|---|
| A service that exits on one identifier, and returns `UNAVAILABLE` after each start, exited 20 times in 47 s. | The error of the bisection's control call hid the lost connection, so the whole batch was retried every second. | The recheck keeps its own error. The leader splits and delays the batch as after a timeout of 10 s, and `UNAVAILABLE` does not reset the delay. |
| A follower lowered a level from 4 to 2, 49 s after a rescoring. | It retried a delegated call that had timed out, with an instance that had missed a poll. | A follower discards the levels of a retry, which only ends the identifier's exclusion from its batches. |
| After a service had hung, a new report kept the fallback level for 48 s. | The identifier's rounds were dropped until its delay had passed. | A round makes the retry due. |

**Cost.** An identifier on which the service hangs or exits causes that once in each round too. A round that fails at the leader and times out at all followers waits for the leader's retry or the next round.
A proxy that reports a service's exit as `UNAVAILABLE` hides it, so such a call is still retried every second.

**Tests.** `recheck_that_crashes_a_slowly_starting_service_is_split`, `follower_does_not_commit_the_retry_of_a_recheck` and `delay_keeps_doubling_after_an_advanced_retry_of_an_unavailable_service`.
