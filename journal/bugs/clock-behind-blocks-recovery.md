# One clock that was behind blocked a recovery

**Found by** the independent tester of recent fixes, a model, on real processes. No release has the bug.

**Symptom.** One of three aggregators was down. Another restarted after 135 s with its clock 300 s behind, at a retention of 60 s. It stayed in recovery, and no query got a verdict
until the third returned.

**Cause.** The check against [false watermarks](false-ballots.md) used the lower median of the clocks. Of two clocks that is the one that is behind, so a correct watermark seemed far ahead.

**Fix.** The check uses the upper median, like the one that stops an acceptor from voting. The recovery's other uses of the clock keep the lower one.

**Cost.** While one of three aggregators is down, a source that falsifies both its clock and its watermark passes the check. It could before too, by [sending no heartbeats](false-watermark-without-clock.md).

**Test.** `one_wrong_clock_of_two_running_aggregators_does_not_block_recovery` in the simulator's traces, with the wrong clock at either node.
