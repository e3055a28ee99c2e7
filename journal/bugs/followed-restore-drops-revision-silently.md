# The restore of a followed directory dropped a higher revision, and exited with 0

**Found by** the independent tester of the restores, a model, in the fix for [merging files](../design/merging-backups.md).

**How it showed.** A nightly backup with revision 2 was restored, and the follower recorded that. The directory's restore then preferred it to its own revision 3. A report whose ID a later history had reused was dropped in the same way.

**Cause.** Any unknown revision counted as a new write, and every unselected line as a duplicate.

**Fix.** A replaced revision is a conflict, which is named and gives the exit status 1, unless the files prove that its successor is an amendment from after the loss. Selecting the higher revision instead
would overwrite such an amendment whenever the follower missed the state before it. **Cost:** that case now needs the operator's decision.

**Test.** `last_write_is_selected_and_a_revision_from_before_a_loss_is_not`.

## What that left open

The independent tester of this fix, a model, showed that a reused ID was still silent if no file had the earlier report's first revision: the amended report overwrote the later one, with the exit status 0.
The restore of a single backup did the same. The model test with 45 rounds showed the other side: after the restore of a backup that was older than the directory, its revision replaced the directory's, with the exit status 1.

**Fix.** Each line has a [provenance](../design/report-provenance.md), by which both the restore and the member decide. The rules above remain for the files of 0.6.0.

**Tests.** `restore_keeps_a_report_that_reuses_the_id_of_a_lost_one`, `a_later_history_keeps_the_id_of_a_report_whose_first_revision_no_file_has` and `an_older_backup_that_the_follower_has_recorded_replaces_no_revision`.
The second was the expected failure. Its amended line now has the checksum that every real one of backup version 4 has.
