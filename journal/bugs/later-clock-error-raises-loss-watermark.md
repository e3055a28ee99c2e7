# After a loss of values, a brief clock error stops the committee

Release 0.6.0 [replaces this mechanism](../design/lost-decision-logs.md) and its tests.

**Found by** the independent tester of the recovery fixes, a model.

**How it shows.** All clocks are 7 s ahead. The decision logs are emptied, and the nodes start with right clocks. Once verdicts resume, the clocks are a day ahead for 2 s.
The committee stores a watermark of the next day, and stops voting.

**Cause.** [Following a clock correction after a loss](loss-dated-by-wall-clock.md) added `provisional_watermark_ms`, which has no expiry and no bound. So the first forward step
at any later time counts as that correction. That fix stays, because it prevents a second answer.

**Attempts.** Both ended an outage, allowed a second answer, and were removed.

| rule | what it allowed |
|---|---|
| A step that exceeds the retention period is stored only after it has lasted 60 s, without votes. | A true correction is forgotten if most aggregators restart, or the clocks step back, within that minute. The second case has the same clock readings as this bug, so no rule avoids both. |
| No step counts once the retention period plus 2 minutes has passed since the recovery. | A later manifest can raise the retention. Another tester, a model, then got `clear` and `suspicious` for one ID in 4 of 4 runs. |

The second rule should be safe with the longest retention, 7 days, but would not help before then. That was not tried.

**Tests.** `later_clock_error_raises_loss_watermark.py`, and three of the acceptor's `known_issue_` tests.
