# The Python client failed once the main thread had returned

**Found by** an independent tester of the clients, a model, in 0.4.0.

**Symptom.** Every call of a worker thread raised `RuntimeError`, if the URLs had host names.

**Cause.** Host names were resolved in the standard thread pool, which Python shuts down before it waits for other threads.

**Fix.** The blocking client's event loop runs each lookup on a daemon thread.

**Test.** `test_a_worker_resolves_host_names_after_the_main_thread_has_returned` in `python/tests/test_life_cycle.py`.
