# A power loss could drop a database's keyspaces

**Found by** the independent tester of the operator's tools, a model, with a library that discards unsynced directory entries. After a compaction and a power loss, every node quarantined its store.
No real file system was tested; POSIX permits the loss.

**Cause.** `fjall` 3.1.14 syncs `keyspaces/` when it creates a database, but not after it adds a keyspace.

**Fix.** The store syncs that directory whenever it creates or opens a keyspace, which costs one sync each.

**Test.** `entry_of_a_new_keyspace_is_synced`.
