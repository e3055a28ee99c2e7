# A restore repeated a lost purge on a renewed report

**Found** by the independent tester of restores, a model: a purge was lost with all disks, an amendment renewed the restored report, and the restore of the followed directory erased it for good, with exit status 0.

**Cause.** A purge has a precondition, but its tombstone and its line in a backup were those of a plain retraction.

**Fix.** The tombstone, the export and the backup keep the purged revision and its expiry. A restored purge spares a higher revision, and its own with another expiry.
On empty disks the purge would precede that report, so the restore omits a purge that a line of a later history replaces. A retraction of a purged ID makes its tombstone a plain one.

**Cost.** About 8 bytes in each such tombstone, and 60 in its line. A restore of several histories reads its files once more.

**Second fix.** That still erased a renewal with a lower revision than the purged one, and a report that reused the ID. Restoring the purge first and the renewal from another backup left the report purged.
A purge and a report now have a [history](../design/report-provenance.md), and a restored renewal replaces a purge's tombstone, so the further read is gone.
A followed backup also missed the retraction of a purged ID, which counted as an operation without an effect.

**Third fix.** A purge of release 0.6.0 has the line of a retraction. The restore of such a file now sends each as an *unmarked* purge. The member keeps and names an unexpired report that was written after a loss since the upgrade.
If it is current and has had no such loss, it does so for every amended one, since only a loss under that release explains the missing retraction. It retracts any other:
sparing amended reports on old disks [was worse than the bug](restore-guesses-order-of-old-backups.md). Among the files of a followed directory, a new amendment after such a line is kept and named too.
The cost: if the line was a real retraction, that report counts until the operator retracts it, and the exit status is 1.

**What stays open.** An upgraded store has the tombstones of that release's purges, and lists them in its backups as retractions. They equal those of real ones, which are permanent and must be repeated on amended reports too.
A marker on new tombstones would only move every earlier retraction into the conflict above, for good. The erasure needs a loss back to a state from before that purge, a renewal, and then the restore of the newer backup.
So is a renewal from before a second loss erased, if the first was under that release. A renewal that is restored from another backup after such a tombstone also counts as retracted.
`known_issue_restored_purge_of_release_0_6_0_erases_a_renewed_report` shows it.

**Tests.** `restored_purge_spares_only_a_report_that_it_has_not_seen`, `restore_repeats_a_lost_purge_only_on_reports_that_were_not_renewed`, `renewal_under_a_lower_revision_outlasts_a_restored_purge_in_either_order`,
`retraction_of_release_0_6_0_spares_and_names_a_report_that_may_be_renewed`, `retraction_of_release_0_6_0_spares_only_a_new_amendment_in_a_later_file`
and `retraction_of_a_purged_report_is_permanent_and_reaches_a_following_backup`.
