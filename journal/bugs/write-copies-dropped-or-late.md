# Write copies were dropped, or replayed after the member counted again

**Found by** two independent testers of the store, both models. Two disks of three were lost during a snapshot transfer. After the restore, an acknowledged amendment and the audit entries were missing,
and the saves returned at one file a second while verdicts were complete without them.

**Cause.** A copy held the operation, which gave `NotFound` in a store without the report. Audit entries had no copy. The replay began after the new history, and each file waited for the write gate.

**Fix.** The copy of an amendment or a level change is a save of the resulting report, and the entry of a write has a copy with its time. `accept_loss` has each node replay its copies, 256 files to a
log entry, before the new history starts. The review of that code found two more defects: a delayed attempt could truncate the file that its retry had acknowledged, and a deletion was not synced.

**Cost.** During a transfer, a request syncs two files instead of one.

**No fix exists** for the writes before the transfer. The receiver's disk was lost or empty, so losing both others is a third loss, and no machine has the data. The witness makes that store *behind*.

An intact node that only lags loses nothing. It keeps its state until the snapshot is complete, and each write since then is in its log or in a copy, or was not acknowledged. The store is behind,
because its log lacks the witness, and `accept-loss` replays the copies. `intact_node_that_needs_a_snapshot_has_every_write_after_the_loss_of_both_other_disks` shows that. It needed no fix.

**Test.** `writes_during_a_transfer_survive_the_loss_of_both_other_disks`. The truncation and the deletion have no test.
