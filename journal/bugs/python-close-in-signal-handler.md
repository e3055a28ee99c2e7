# `Client.close()` in a signal handler deadlocked

**Found by** an independent tester of the clients, a model, in 0.4.0.

**Symptom.** About one shutdown in twenty hung.

**Cause.** The handler ran while its own thread held the submission lock.

**Fix.** A `close` that interrupts a call of the same thread takes effect when that call ends, and the call is not cancelled.
A reentrant lock alone is not enough: the interrupted call can also hold its future's lock, which the event loop needs in order to stop.

**Test.** `test_close_in_a_signal_handler_lets_the_interrupted_call_finish` in `python/tests/test_life_cycle.py`.

**Second pass.** The independent tester of the fix, a model, showed that a handler which raises, as Ctrl-C does, or which makes a call of its own, could still
leave that future's lock held, and stop the event loop. A call now gets its result through a `SimpleQueue`, which has no such lock
(`test_a_signal_handler_may_query_at_any_line_of_an_interrupted_call`).
