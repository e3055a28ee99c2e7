# After a loss of values, a brief clock error stops the committee

**Found by** the independent tester of the recovery fixes, a model. **Open;** no fix has been tried.

**How it shows.** All clocks are 7 s ahead. The decision logs are emptied, and the nodes start with right clocks. Once verdicts resume, the clocks are a day ahead for 2 s.
The committee stores a watermark of the next day, and stops voting.

**Cause.** [Following a clock correction after a loss](bug-loss-dated-by-wall-clock.md) added `provisional_watermark_ms`, which has no expiry and no bound. So the first forward step
at any later time counts as that correction. The earlier fix stays, because it prevents a second answer.

**Test.** `later_clock_error_raises_loss_watermark.py`.
