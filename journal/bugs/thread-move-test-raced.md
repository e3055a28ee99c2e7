# The test of moving connections failed on a busy machine

**Found** by CI, once, at a load average of 350: one connection of `open_connections_spread_over_threads_only_while_the_rate_is_high` answered from its former thread.

**Cause,** by reading. A connection moves at the start of a poll. If its thread is preempted within one, that poll can read the next request after the rate has changed. That is harmless in the product, but the test expected the move at once.

**Fix.** The test's connection yields between its read and its answer. Its assertions are unchanged.
