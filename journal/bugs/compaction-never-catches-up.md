# A compaction during an import never caught up, and then blocked the store

**Found by** the independent tester of limits, a model.

**Symptom.** A node applied nothing for 17 to 37 s, or finished only after the import, with 550 MiB more memory.

**Cause.** Each pass copied the rows that had changed during the previous one, from a list in memory. After 16 passes the rest was copied under the writers' lock, however large.

**Fix.** While the copy is ingested, changed keys go to an unlinked file. After that every write goes to both versions, so the file stops growing.
Its rows are read without the lock, and written under it in batches of 4,096 rows or 4 MiB. A failed write to the copy fails only the compaction.

With only that, one of three runs of the tester's script had a node that was not ready for 4.5 s, at a load average of 150 on 32 cores. The cause was not measured. By the engine's source, a batch sleeps under the lock
while the copy has unflushed tables, and a sync blocks the mirrored writes. So a batch now first waits for that backlog without the lock, for up to 1 s, and the copy is synced every 16 batches.
Three further runs had no such moment, but at a load average of 50 to 90. No test shows this second change.

**What remains.** On the [release's code](../measurements/reproductions-on-0.7.0.md), three runs at a load average of about 300 had a node that was not ready for 3.4 to 11 s. The cause was not isolated, and no test shows it.

**Cost.** Writes are doubled from the end of the ingestion until the switch. The file takes three bytes more than each written key.

**Test.** `rewrite_copies_bounded_batches_and_ends_although_writers_are_faster`.
