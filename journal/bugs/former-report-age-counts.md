# Complete verdicts counted members by a former maximum report age

**Found by** the independent tester of the store's leads, a model. The manual documented it, and a test asserted it.

**Symptom.** A member is down while the maximum changes. Complete verdicts count a report that is too old, or are `clear` for one that counts again. A running member did the same during its sweep.

**Cause.** Only the owner's store knew which maximum it had applied.

**Fix.** A store whose applied maximum is not the manifest's fails the check that already guards its expiry, so it answers no lookup. It publishes nothing meanwhile. Each version names its
maximum, and a holder lists and answers from only those that equal the manifest's. It keeps the others, so a reverted manifest restores the cover.

The maximum is in the version and not in the signed minimum, whose stored format thus stays. A version without a maximum has the bytes of 0.6.0, so holders' files still load.

**Cost.** As the only rule, this [refused all queries after each change](report-age-change-refuses-queries.md). It now applies unless the manifest allows a former maximum, which verdicts then say.
After an upgrade under a maximum, a cover needs one new version from its owner. The standby protocol is version 5.

**Tests.** `levels_are_withheld_until_the_required_report_age_is_applied` and `absent_owner_is_covered_only_under_the_maximum_report_age_that_it_has_applied`.
