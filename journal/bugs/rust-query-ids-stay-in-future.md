# One clock error made all later query IDs of a Rust client invalid

**Found by** an independent tester of the clients, a model, in 0.4.0.

**Symptom.** After the clock was an hour ahead for one query, every query got 422 for an hour.

**Cause.** `Uuid::now_v7` keeps the highest time that the process has seen.

**Fix.** The ID is built from the current time and random bytes, without shared state.

**Test.** `query_id_follows_a_clock_that_is_set_back` in `crates/client/src/lib.rs`. It passes the time in, so it guards the construction; the
failure itself was shown with a preloaded clock.
