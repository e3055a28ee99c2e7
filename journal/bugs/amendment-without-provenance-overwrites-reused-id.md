# An amendment of release 0.6.0 overwrites a report that reused its ID

**Found** by the independent tester of restores, a model. The new report's identifiers became clear, with exit status 0. A backup of an upgraded store did it too, for a report whose level 0.6.0 had changed.

**Cause.** Such an amendment has no checksum of its first revision, and `has_diverged` took an unknown origin for a match.

**Fix.** A first revision of a later history yields to such an amendment only if that has its category and confirmation time, and flags all its identifiers. Otherwise it is a conflict.
The cost is a false conflict if the original was saved again and the amendment had changed one of those. A loss that 0.6.0 accepted raised no history, so an ID that was reused under that release was still overwritten, until [a later fix](restore-guesses-order-of-old-backups.md).

**Test.** `amendment_without_provenance_does_not_replace_a_report_that_reused_its_id`.
