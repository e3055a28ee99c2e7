# The restore of a followed directory dropped a higher revision, and exited with 0

**Found by** the independent tester of the restores, a model, in the fix for [merging files](../design/merging-backups.md).

**How it showed.** A nightly backup with revision 2 was restored, and the follower recorded that. The directory's restore then preferred it to its own revision 3. A report whose ID a later history had reused was dropped in the same way.

**Cause.** Any unknown revision counted as a new write, and every unselected line as a duplicate.

**Fix.** A replaced revision is a conflict, which is named and gives the exit status 1, unless the files prove that its successor is an amendment from after the loss. Selecting the higher revision instead
would overwrite such an amendment whenever the follower missed the state before it. **Cost:** that case now needs the operator's decision.

**Test.** `last_write_is_selected_and_a_revision_from_before_a_loss_is_not`.

## What stays open

The independent tester of this fix, a model, showed that a reused ID is still silent if no file has the earlier report's first revision: the amended report overwrites the later one, with the exit status 0.
The files alone cannot tell that from an old disk's first revision. Not yet tried: the member could compare the amended line's checksum of its original save with the report that it has, and refuse another.
**Test:** `known_issue_a_later_history_reuses_the_id_of_a_report_whose_first_revision_no_file_has`, which is expected to fail.
