# Python's `Client.close()` blocked other threads, and a signal handler leaked its thread

**Found by** an independent tester of the clients, a model. The tests are in `python/tests/test_life_cycle.py`, and fail without the fix.

| symptom | cause | fix | test |
|---|---|---|---|
| A query took 14 s, while one thread retried a save and another closed the client. | `close` waited for the calls in progress under the lock that every call needs. | It detaches the event loop's thread under the lock, and waits outside it. | `test_a_query_does_not_wait_for_a_close_in_another_thread` |
| With a signal handler that queries, 566 closes left 53 threads. | The handler's call started a thread while the interrupted call was starting one, which then replaced it. | One `setdefault` installs the thread, and the loser is stopped. | `test_a_signal_handler_that_queries_while_the_client_reopens_leaks_no_thread` |

Of two concurrent calls of `close`, only the first now waits for the calls in progress.
