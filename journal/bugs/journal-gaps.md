# A lost or damaged engine journal left a node ready without its reports

Found by independent testers of the store and of the operator's tools, and by a tester who followed up leads, all models. A security review, also by a model, had noted the
unprotected sequence numbers.

## How it showed

| fault at one node | effect |
|---|---|
| the records' only journal is missing | The node was ready and current. Its next compaction deleted all 6,000 records. |
| the log's only journal is missing | The node counted as a durable copy, and discarded at its next start what it had synced. |
| a sealed journal is truncated or missing | The node was ready without 75,000 reports, and complete verdicts said `clear`. |
| an earlier archive is extracted over the data directory, or another history's journal is left in it | Every journal was intact, but they did not continue each other. The node was ready without 70% of the reports. |

## Cause

Without a journal, `fjall` 3.1.14 creates one and restarts its sequence numbers, so scans no longer see the flushed rows, and the next start skips the
new ones. It also ends any journal silently at an entry that it cannot decode, and continues with the next. The store compared only the ends of its two keyspaces.

## Fix

A database without a journal is corrupt. Each batch also inserts a row with a random key into each keyspace that it writes, and deletes its
predecessor's row (`storage/batch_sequence.rs`). A batch that is lost, reordered or foreign leaves a row behind, which the start finds. That covers the log's votes, a file-level copy of a
running node whose journals do not continue its tables, and an altered sequence number. A journal that only lacks its end is an old disk, as before.

Parsing the journals instead would miss a deleted one. Deleting the rows with weak tombstones would keep the start's scan short, but that interface is
experimental, and a fault in it would quarantine every node. Counting the batches was the first version, but two copies of one database that have diverged use the same numbers.

## Cost

Two small rows per keyspace and batch. A start scans the tombstones that no compaction has dropped yet. The rows are local, and
release 0.4.0 ignores them, so the format version is unchanged. A gap in what an earlier release wrote is not found.

## Tests

In `storage/tests/disk_faults.rs`: `database_without_a_journal_is_corrupt`, `gap_before_the_last_batch_is_corrupt`,
`earlier_journal_of_another_database_is_corrupt`, `lost_vote_before_later_entries_is_corrupt` and `altered_sequence_number_is_corrupt`. `journal_without_its_last_batches_opens_as_an_old_disk` is the control.
