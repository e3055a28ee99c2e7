# Clocks that were ahead for long stop the committee (open)

**Found by** the author of the [watermark](../design/aggregator-recovery.md), a model, by reading.

**Symptom.** Most aggregators' clocks are ahead for so long that query IDs with their time are deleted. After the correction the watermark is ahead of the clock, and no acceptor votes until real time passes it.

**Why it stays.** The nodes cannot tell this history from one in which the clocks were right and then jumped back. There the IDs of the "current" time have been answered and deleted, and P2 and P7
require refusing them. Only a record of each deleted ID separates them from new ones, and that grows without bound.

| option | result, on paper |
|---|---|
| expire intervals instead of everything below a watermark | A running node deletes such IDs only after the error has lasted for its own size plus the retention period. The corrected time is then inside the deleted interval. It would help only a committee that starts without values, and needs new disk and wire formats |
| delete nothing beyond the time that the monotonic clock has verified | after the correction of clocks that were behind, values outlive the retention period by that error, without bound |
| delete nothing beyond the time that most members have observed | It ends the outage. But after an unconfirmed gap of a day, with right clocks, a log then holds 25 hours instead of one: 65 GB and 10 GB of memory at 12,000 queries/s. A cap that is safe helps only errors below it |

An operator who knows which history is true can empty the decision logs and the members' saved openings (`NilhavenWatermarkAhead` in `docs/operations.md`).

**Test.** `known_issue_clocks_that_were_ahead_for_long_stop_the_committee`, which is expected to fail.
