# `Client.close()` in a signal handler deadlocked

**Found by** an independent tester of the clients, a model, in 0.4.0.

**Symptom.** About one shutdown in twenty hung.

**Cause.** The handler ran while its own thread held the submission lock.

**Fix.** A `close` that interrupts a call of the same thread takes effect when that call ends, and the call is not cancelled.
A reentrant lock alone is not enough: the interrupted call can also hold its future's lock, which the event loop needs in order to stop.

**Test.** `test_close_in_a_signal_handler_lets_the_interrupted_call_finish` in `python/tests/test_life_cycle.py`.
