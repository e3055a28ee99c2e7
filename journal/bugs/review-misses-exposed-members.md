# The review of a version did not name everybody whom it exposed

**Found by** the privacy model, for several removals, and by a model that read the review's code, for two that remain of an activated group.

**Symptom.** After one of three activated members had left, each of the others could subtract its own level and get the other's. Several removals together isolated members that stayed. `manifest assemble` named neither.

**Cause.** The review had three special cases: the bridges between two consecutive versions, a revert of the cohort size, and member sets that differ by one. The last ignored that a querier knows its own level.

**Fix.** One rule replaces them. For each querier, the review adds the sums of the chain, newest first, to a sparse linear system. It names a member that becomes isolated, unless equally recent sums
had isolated it without the new version. Levels change, so a second exposure counts. Each admission also gives sums in which the newcomers are still 0, so a newcomer that replaces a leaver is now named too.

**A wrong first version** took the complete sum under a cohort size of 1 as known, and so named a member one version early instead of at the revert. That sum does not exist while the member withholds its approval.

**Tests.** `two_that_remain_of_an_activated_group_are_named_as_exposed_to_each_other`. `the_reviews_of_a_history_name_exactly_the_members_that_it_exposes` was an expected failure, and now compares 40 random histories with the model's own solver.

**Cost.** The review's time grows with the square of the member count, times the number of versions that changed cohorts. With 200 members and 12 such versions, `manifest draft` took 0.5 s of CPU time and
`manifest verify` 2.0 s, in one run of a development build.
