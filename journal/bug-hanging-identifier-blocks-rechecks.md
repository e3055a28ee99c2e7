# One hanging identifier stopped the repeated calls on every node

**Found by** the independent tester of the clients, a model.

**Symptom.** A polling service hung on one of 500 identifiers. Unrelated new reports kept its fallback level for up to over 150 s.

**Cause.** A recheck that timed out was halved and queued ahead of all due hashes. Nothing remembered the identifier, so each round isolated it again, and each timeout sent it to all followers.

**Fix.** Hashes that have timed out stay out of other batches (`failed_rechecks.rs`). They are retried in eighths, which alternate with other batches and take at most half of the time.
One that times out alone waits for a doubling delay. A retry is not delegated. In the same case, the first new report now took 19 s, and 15 later ones 2 to 9 s.

**Cost.** A node still makes one call at a time, so each of the up to five timeouts of an isolation delays its other calls by `timeout_ms`.

**Tests.** `hanging_identifier_is_excluded_from_later_rounds_of_the_others` and `four_timeouts_isolate_a_hash_whose_delay_then_doubles`.
