# `compact` waited without a message on a full disk

**Found by** the independent checker of release 0.6.0, a model.

**How it showed.** `nilhaven compact` printed nothing for ten minutes, and `nilhaven status` named no cause for that or for a failed migration.

**Cause.** Only the node's log had the error.

**Fix.** The status has `store.storage_error` from a failed compaction, key rotation, migration or write until the next attempt succeeds. It has the error's kind, since the text can quote stored bytes.
`status` and the console list it as a fault. `compact` prints it at once, keeps waiting because the node retries, and repeats it in its final error.

**Tests.** `status_names_the_full_disk_that_stops_a_compaction`, and `failed_disk_write_is_never_acknowledged_and_the_group_recovers`.

**Cost.** One optional field in the status.
