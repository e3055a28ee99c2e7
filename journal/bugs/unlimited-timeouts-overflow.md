# An unlimited timeout crashed a call in both clients

**Found by** an independent tester of the clients, a model, in 0.4.0.

**Symptom.** Python's `RetryPolicy(inf, inf)` raised `OverflowError`. In Rust, `Duration::MAX` panicked.

**Cause.** Both were added to the current time.

**Fix.** Python passes no timeout for infinity, and Rust cuts a timeout or hedge delay to a year.

**Test.** `test_infinite_timeouts_mean_none` in `python/tests/test_life_cycle.py`, and `longest_timeout_and_hedge_delay_do_not_overflow` in
`crates/client/tests/node_pool/main.rs`.
