# After a loss of values, a brief clock error stopped the committee (partly open)

**Found by** the independent tester of the recovery fixes, a model. No release has the bug.

**How it showed.** All clocks were 7 s ahead. The decision logs were emptied, and the nodes started with right clocks. Once verdicts resumed, the clocks were a day ahead for 2 s.
The committee stored a watermark of the next day, and stopped voting.

**Cause.** [Following a clock correction after a loss](bug-loss-dated-by-wall-clock.md) added `provisional_watermark_ms`, which had no expiry and no bound. So the first forward step
at any later time counted as that correction.

**Fix.** No step counts once the lifetime of a query ID, the retention period plus 2 minutes, has passed since the recovery. Corrected clocks then reject every lost ID anyway.

**Tests.** `no_clock_error_raises_the_watermark_of_a_loss_after_the_retention_period`, `lasting_correction_by_a_day_expires_lost_ids_above_an_old_witness`.

## What stays open

Within the retention period after such a loss, a wrong step still counts as the correction, as in the tester's case. The committee then refuses queries until the wrong time.

**Attempt.** A step that exceeded the retention period was stored only after it had lasted 60 s, without votes. The tester's script passed. But a true correction was then forgotten
if most aggregators restarted, or the clocks stepped back, within that minute, so a lost ID could get a second answer. That is worse than the outage, and the rule was removed.
A true correction that is followed by a step back gives the same clock readings as this bug, so no rule avoids both.

`known_issue_a_clock_error_soon_after_a_loss_counts_as_a_correction` and `known_issue_a_brief_clock_error_of_a_day_raises_the_watermark_of_a_loss` are expected to fail.
