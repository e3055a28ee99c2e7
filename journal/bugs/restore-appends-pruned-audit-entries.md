# A restore onto old disks appends audit entries that they had pruned

**Found** by the independent tester of restores, a model: 20 of 20 pruned entries returned, with exit status 0. At a current store they stay pruned. Pruning again removes them.

**Cause.** The restore omits entries up to the member's last pruned one only if the backup has the member's `history_id`. A store that is behind has none, and a new one afterwards.

**Why it stays.** The sequence number alone does not identify an entry: old disks can be of another log than the backup, and omitting its entries would lose their only copy.
The hash of the last pruned entry proves one log only for a file that has that entry, and a followed directory can have several logs. A repeated entry is the smaller harm.

**Test.** `known_issue_restore_onto_old_disks_appends_pruned_audit_entries`.
