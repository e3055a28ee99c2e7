# After a loss of values, a brief clock error stopped the committee (partly open)

**Found by** the independent tester of the recovery fixes, a model. No release has the bug.

**How it showed.** All clocks were 7 s ahead. The decision logs were emptied, and the nodes started with right clocks. Once verdicts resumed, the clocks were a day ahead for 2 s.
The committee stored a watermark of the next day, and stopped voting.

**Cause.** [Following a clock correction after a loss](bug-loss-dated-by-wall-clock.md) added `provisional_watermark_ms`, which had no expiry and no bound. So the first forward step
at any later time counted as that correction.

**Fix.** Both rules use the lifetime of a query ID: the retention period plus 2 minutes.

- No step counts once that time has passed since the recovery. Corrected clocks then reject every lost ID anyway.
- A step that makes the latest witness older than that is stored only after it has lasted 60 s. The acceptor does not vote meanwhile.

**Cost.** A true correction of that size stops the committee for 60 s. It is forgotten if the clocks step back again, or most aggregators restart, within that minute,
as it already was if they [restart for it](bug-loss-dated-by-wall-clock.md#what-stays-open). The first case gives the same clock readings as this bug, so no fix can avoid it.

**Tests.** `brief_clock_errors_of_a_day_do_not_raise_the_watermark_of_a_loss`, `no_clock_error_raises_the_watermark_of_a_loss_after_the_retention_period`,
`lasting_correction_by_a_day_expires_lost_ids_above_an_old_witness`.

## What stays open

Within the retention period after such a loss, a wrong step still counts as the correction if it is smaller than that period, or lasts over 60 s. The committee then refuses queries until the wrong time.
The nodes cannot distinguish it from a true correction. Delaying the smaller steps too would let a restart reopen IDs in a busy network.
`known_issue_a_clock_error_soon_after_a_loss_counts_as_a_correction` is expected to fail.
