# `rescore` skipped an identifier on which the service had hung

**Found by** the independent tester of the fixes to time and scoring, a model. It was a regression of the retry delay for refused identifiers.

**Symptom.** After the service was repaired, `nilhaven rescore` failed without asking it, and the provisional level stayed for minutes.

**Cause.** A sweep left out identifiers whose retry was not due, and the delay had no upper limit.

**Fix.** A sweep that this node has not requested by itself ends all delays, and the waiting identifiers are sent first. Ignoring the delay in every
sweep would bring back the timeouts in each of the sweeps that follow a refusal. The delay is at most ten minutes.

**Test.** `requested_sweep_sends_an_identifier_whose_retry_is_delayed` in `crates/store/src/tests/scoring.rs`.
The test of a hanging identifier now expects exactly one attempt for the request, where it expected none.
