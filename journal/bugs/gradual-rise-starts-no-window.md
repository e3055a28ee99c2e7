# A gradual overload of cached identifiers started no window

**Found by** the independent tester of overloads, a model. Release 0.6.0 has it too.

**Symptom.** The rate of hot identifiers rises past the capacity in steps of 30%. Nearly every query times out, and next to none is refused.

**Cause.** The queue is at the acceptors, which OPRF requests do not pass. Timeouts alone started a window only in a surge of 1.5 times, since an outage or a slow disk looks the same.

**Fix.** The gateway keeps the mean rate of its last 5 s of service. If nearly all queries time out for a second at over 1.1 times that rate, the excess counts as a surge.
That alone gave a third of the capacity in the model, because the window saw no delay and grew into the next collapse. The fraction of slow queries now sizes such a window, which gives 97%.

**Test.** `a_gradual_rise_that_times_out_after_its_first_two_hops_is_limited`, which served nothing without the fix.

**Cost.** An outage that coincides with a rise of the rate can give `overloaded` instead of `quorum_unreachable`, and further refusals for about a second after it.

**What remains.** A rise of under a tenth in 5 s, or a loss of the acceptors' capacity at a constant rate, still starts no window.

**On real processes,** two runs of the tester's script kept 54 and 42% of the best rate, against under 2% before. The rate still collapses for seconds at a time.
