# A restore repeated a lost purge on a renewed report

**Found** by the independent tester of restores, a model: a purge was lost with all disks, an amendment renewed the restored report, and the restore of the followed directory erased it for good, with exit status 0.

**Cause.** A purge has a precondition, but its tombstone and its line in a backup were those of a plain retraction.

**Fix.** The tombstone, the export and the backup keep the purged revision and its expiry. A restored purge spares a higher revision, and its own with another expiry.
On empty disks the purge would precede that report, so the restore omits a purge that a line of a later history replaces. A retraction of a purged ID makes its tombstone a plain one.

**Cost.** About 8 bytes in each such tombstone, and 60 in its line. A restore of several histories reads its files once more.

**Still open.** A renewal with a lower revision than the purged one looks like a revision from before the loss, and is erased. That takes two lost amendments of the report.
Purges of release 0.6.0 are plain retractions. A followed backup misses the retraction of an ID that is already purged.

**Tests.** `restored_purge_spares_only_a_report_that_it_has_not_seen` and `restore_repeats_a_lost_purge_only_on_reports_that_were_not_renewed`.
