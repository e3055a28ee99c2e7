# A change of the level after a loss hid a lost amendment

**Found** by the independent tester of histories, a model. An amendment added an identifier, and was backed up. The disks returned to older copies, the loss was accepted, and the member's model pushed a level.
`restore` then exited with 0, and the added identifier stayed clear.

**Cause.** A change of the level copies the report's content into a higher revision. With times as revisions, that stale copy outranked the amendment.
The choice among the files of a followed directory had the same fault, and so had the check by which `backup` refuses to replace the only copy of a write.

**Fix.** After the first loss, a change of the level records the history and the revision of the write whose content it has kept. That is part of the provenance, so backups, exports and write copies have it.
A restore gives the report the newer content with the later level, as if no write had been lost, in whichever order the two arrive. If the revisions are out of order, or the origins unknown, it is a conflict.
A conflict in every case was rejected: one push of all levels would leave the operator to repair each amended report by hand.

**Cost.** Up to 12 bytes for each report whose level has changed since a loss. One revision can have two contents over time, the second after the restore.

**Limit.** This fix left purges and second losses out. [One rule](level-change-counts-as-content-write.md) has replaced it.

**Tests.** `level_change_after_a_loss_is_merged_with_the_lost_amendments_in_any_order`, `lost_amendment_does_not_replace_content_from_after_the_loss` and `amendment_that_a_later_level_change_has_not_seen_is_sent`.
The model test's model had the same rule as the store, and now merges too.
