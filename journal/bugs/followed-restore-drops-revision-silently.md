# The restore of a followed directory dropped a higher revision, and exited with 0

**Found by** the independent tester of the restores, a model, in the fix for [merging files](../design/merging-backups.md).

**How it showed.** A nightly backup with revision 2 was restored, and the follower recorded that. The directory's restore then preferred it to its own revision 3. A report whose ID a later history had reused was dropped in the same way.

**Cause.** Any unknown revision counted as a new write, and every unselected line as a duplicate.

**Fix.** A replaced revision is a conflict, which is named and gives the exit status 1, unless the files prove that its successor is an amendment from after the loss. Selecting the higher revision instead
would overwrite such an amendment whenever the follower missed the state before it. **Cost:** that case now needs the operator's decision.

**Test.** `last_write_is_selected_and_a_revision_from_before_a_loss_is_not`.
