# A retokenization without a time got no repeated sweeps

**Symptom.** `upgraded_member_counts_only_with_the_levels_of_a_service_that_finds_cases_by_token` failed in 3 of 16 runs on a loaded machine:
an identifier kept the fallback level of a service that had since learned its new token.

**Wrong guess.** The search hashes had just become keyed, so I suspected the new order of a sweep.

**Cause.** In both kept data directories, the row `o` held the time 0. The retokenization had been committed before the leader knew the time.
Sweeps repeat at intervals equal to its age, which was then 57 years.

**Fix.** With that time, a sweep is due as soon as the time is known, and its log entry dates the retokenization.
