# The retries of repeated calls were undone

**Found by** the independent tester of the [retries](failed-recheck-not-retried.md), a model.

In the first attempt, the leader retried a failed repeated call every second. One that timed out was retried in eighths, apart from other identifiers, with a doubling delay.

| symptom | cause | second attempt |
|---|---|---|
| A service that exits on one identifier, and returns `UNAVAILABLE` after each start, exited 20 times in 47 s. | The error of the bisection's control call hid the lost connection, so the whole batch was retried every second. | The recheck keeps its own error. The leader splits and delays the batch as after a timeout of 10 s, and `UNAVAILABLE` does not reset the delay. |
| A follower lowered a level from 4 to 2, 49 s after a rescoring. | It retried a delegated call that had timed out, with an instance that had missed a poll. | A follower discards the levels of a retry, which only ends the identifier's exclusion from its batches. |
| After a service had hung, a new report kept the fallback level for 48 s. | The identifier's rounds were dropped until its delay had passed. | A round makes the retry due. |

Another tester, a model, found three more in the second attempt:

- Behind a TCP proxy, an ordinary outage closes connections, which counted as crashes. Batches shrank to one item. 190 s after an outage of 94 s, 40% of the sampled levels were stale; without retries, none was after 30 s.
- Such identifiers stayed excluded at the leader, so followers that had not polled lowered their levels for a minute.
- A follower took a newly delegated round for a retry, and discarded its result.

An outage is more common than a hang on one identifier, so both attempts were removed, with their tests. A third must not infer anything about a batch from a closed connection
without a successful control call.
