# A faulty OPRF server could give a final `clear` for a reported identifier

**Found by** a security review, by a model.

**Symptom.** A server that passed its canaries and corrupted other evaluations gave wrong tokens for up to 2 s, until a later request had verified them.

**Cause.** A query's tokens were used before they were verified.

**Fix.** A query's request has a check element, as a report's has, and the deferred verification is deleted.

**Rejected.** Verifying beside hops 3 to 7 and withholding only the verdict would need fewer check elements. But the wrong value is chosen meanwhile, and a retry
opens it. Binding the tokens into the fingerprint would turn that into a lasting 409, and so would every retry between two releases.

**Cost.** The `operations` benchmark, with AVX-512 IFMA on a busy machine, in µs for a request of two identifiers (fastest samples):

| | deferred | checked |
|---|---|---|
| blind | 14 | 28 |
| finalize | 10 | 26 |
| challenge | 3 | none |
| each of three servers | | up to 4 more, and nothing if a lane is free |

That is 3 to 4% of the 1,000 µs that a query costs. Each request also takes one more element of `oprf_per_s` and of the daily budget, whose factor of 2 allows for that.
The queries of a request that meets a faulty server take one more round trip, or are refused.

A first attempt was discarded, because the simulator's CPU time rose by 38% and eight of its tests failed. Its model had charged a check element as a whole query: 2.3 identifiers
at 30 µs at each server. It now charges the marginal costs above for every request, and a query's blinding as before, less the challenge.

With 5% less capacity, the test at twice the capacity still had 3,264 verdicts in its first second, against a limit of 3,500. A new admission window began at 70% of the surge,
above the capacity, so the queue from before it did not drain. It now begins at 60%. Mean verdicts over six seeds:

| new window | verdicts |
|---|---|
| 70% | 3,776 |
| 70%, shrinking at once at a fatal delay | 3,542 |
| 70%, dropping late queries sooner | 3,369 |
| **60%** | 3,990 |

**Tests.** `an_oprf_server_that_passes_its_canaries_and_then_cheats_hides_no_flag` in the simulator, and `no_caller_ever_gets_a_wrong_token`.
