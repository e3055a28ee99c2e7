# During a restore at a current store, verdicts counted reports that a later file retracts

**Found by** the independent tester of the store's leads, a model.

**How it showed.** After `accept-loss`, a full and a differential backup were restored. A retracted identifier was flagged for most of the restore.

**Cause.** The files were applied from the oldest, and a current store counts each batch at once.

**Fix.** Disputes and retractions precede all reports, and a revision that another file replaces is not sent.

**Rejected.** Sending the newest file first: the original save then conflicts with its amendment in a backup of 0.6.0, which has no checksum of it.

**Tests.** `every_history_contributes_and_no_replaced_or_retracted_content_is_ever_saved` and `the_version_4_backup_restores_everything_and_disputes_first`.
