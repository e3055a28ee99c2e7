# A recovery kept waiting for a stalled disk after another was slow once

**Found by** the independent tester of histories, a model.

**Symptom.** One of three aggregators had a stalled disk. Another restarted while one sync of the third took 5 s. It did not recover, and all queries were refused until the stall ended.

**Cause.** The fix for [a stalled source](stalled-source.md) never removed a node from those to avoid. With both peers among them no substitute was left, so each attempt took both again.

**Fix.** When a round expires, the sources that it did not wait for are no longer avoided.

**Cost.** None. The recovery still needs one more expired round, of 8 to 32 s, to tell the two peers apart.

**Test.** `recovery_avoids_a_stalled_source_after_another_was_slow_once`.
