# A faulty OPRF server can give a final `clear` for a reported identifier (open)

**Found by** a security review, by a model.

**Symptom.** A server that passes its canaries and corrupts other evaluations gives wrong tokens for up to 2 s, until a later request has verified them.

**Cause.** A query's tokens are used before they are verified. Verifying them beside hops 3 to 7 would not do, because a value is final once it is chosen.

**Attempt.** [verify-before-use.patch](patches/verify-before-use.patch) gives a query's request a check element, as a report's has, and deletes the deferred
verification. Its unit tests pass. Simulated CPU at the peak rose by about 38%, and eight of the simulator's load and timing tests failed, some by a collapse.
That run had two other changes too, but the worst collapse went away without this one. It was not kept. It needs a cheaper check, or an admission control
that bears the extra work.

**Test.** `known_issue_an_oprf_server_hides_flags_until_it_is_identified` in the simulator's traces, which is expected to fail.
