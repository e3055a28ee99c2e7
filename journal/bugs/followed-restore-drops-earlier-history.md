# A restore of a followed directory dropped earlier decisions, and preferred an abandoned revision

**Found by** the independent tester of the operator's tools, a model.

**How it showed.** After a loss, the follower continued in its directory. Its restore returned a suspended report without its decision, and a purge erased the report. In another run it returned revision 3 from before an accepted loss, although the member had since written another revision 2.

**Cause.** Reports were merged from every file by their highest revision, but disputes, outcomes and tokens came from the last file that had any. Both rules hold only within one history.

**Fix.** Every file's disputes, outcomes and tokens are merged, and the last write of each report or outcome is selected ([merging-backups.md](../design/merging-backups.md)). This needs no header field, so it also repairs directories of 0.6.0.

**Cost.** About 100 bytes of memory for each report that was amended after the first file, and further passes over the files.

**Tests.** `every_history_contributes_and_no_replaced_or_retracted_content_is_ever_saved`, `the_later_history_keeps_an_id_that_both_have_used` and `last_write_is_selected_and_a_revision_from_before_a_loss_is_not`.
