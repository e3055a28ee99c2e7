# The Python client could not save a local "never" date

**Found by** an independent tester of the clients, a model, in 0.4.0.

**Symptom.** `expires_at` of 9999-12-31 or 0001-01-01 in a local time zone gave `OverflowError` or 422.

**Cause.** The client converted to UTC, which left the range of `datetime` or changed the date that the node looks for.

**Fix.** The time is sent with its own offset.

**Test.** `test_a_time_at_the_end_of_the_range_keeps_its_date` in `python/tests/test_life_cycle.py`.
