# Outcomes with many currency codes stalled the store

**Found by** the independent tester of limits, a model.

**Symptom.** After 30,000 outcomes with distinct codes, each batch of that day blocked all nodes for seconds.

**Cause.** Each outcome decoded and encoded the day's one row with the sums of all currencies.

**Fix.** A day's sums are in up to 65,536 rows, by a keyed hash of the currency. A read adds them up, with the row of an earlier release, from which a correction subtracts. So nothing is migrated.

**Cost.** A read of statistics, outside the state machine, has a row for each day and currency.

**Test.** `outcomes_with_many_currencies_have_small_rows_and_exact_sums`.
