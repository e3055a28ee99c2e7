# One read error made a node count reports twice

Found by a tester who followed up leads, a model. A read failed once while a compaction waited for the writer lock. After reopening, the node flagged
thousands of identifiers whose reports had all expired.

**Cause.** A transaction updates the index while it writes its records. When the write failed, the next holder of the lock checkpointed that index under the
previous log index, and Raft applied the same entries to it again. A snapshot, the pruning commit of a compaction, and a new run of Raft after a freeze could do the same.

**Fix.** Any error under the writer lock ends the writer session, and no new one begins until the state is reopened (`storage/machine.rs`). It costs nothing:
such an error already reopened the storage.

**Test.** `failed_transaction_ends_all_writes_and_checkpoints`.
