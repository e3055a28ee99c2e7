# The Python client blocked for ever in a forked process

**Found by** an independent tester of the clients, a model, in 0.4.0.

**Symptom.** With other threads querying, 18 of 150 forked children never returned from their first call.

**Cause.** A call is submitted under a lock, and the submission releases the GIL, so a fork often copied the lock while it was held.

**Fix.** Each process has its own lock, found by its process ID. That needs no hook at the fork.

**Test.** `test_a_process_that_is_forked_during_a_submission_can_query` in `python/tests/test_life_cycle.py`.
