# Erasure and search

## Problem

In 0.2.0 a retracted report stayed in the export and in every node's files, and only a full export could find the reports on
an identifier.

## Removing content from files

Only the last option was built. The first two were ruled out from `fjall`'s source.

| option | result |
|---|---|
| delete, then `major_compact` | The journal rotates only after 64 MB, so a quiet store keeps the content indefinitely. |
| the same, with 64 MB of padding | It depends on a private constant and on hidden methods. |
| install a local snapshot | It loads a second index: twice the memory, daily. |
| copy the live rows while writes continue, then switch | Writers wait only for [one batch of rows](../bugs/compaction-never-catches-up.md) at a time. It needs disk space for the copy. |

A tombstone keeps no hash of the content, because card numbers can be enumerated. Other content under a retracted ID
therefore gives `retracted` instead of 409.

The tests search every byte of each data directory, with a kept report as a positive control. The control failed twice: the
index files hold a permutation of the token, in swapped words, so a search for the token alone would have proved nothing.

## Search

One row per identifier and report, keyed by a local 64-bit hash. Keying by token would need the aggregators and OPRF quota.

## Measurements

`scripts/measure_data_management.py`, 3 nodes, release build without LTO, medians of one run at a load average near 50 on 32
cores. The large store was written by 0.2.0. A fifth of the reports are on the hot identifier.

| ms, HTTP / CLI | 1,000 reports | 1,000,000 reports |
|---|---|---|
| search | 2.6 / 21 | 2.7 / 14 |
| hot identifier: first page / all pages | 13 / 20 | 21 / 2,945 |
| retract | 11 / 21 | 999 / 1,005 |
| purge a twentieth | 61 / 39 | 1,953 / 1,277 |
| compact and wait, CLI | 440 | 2,617 |

Every small write to the large store took 1 s in the minute after its upgrade; the suspected cause is the standby write gate.
Afterwards no node's files held a sampled purged or retracted identifier, including one that 0.2.0 had retracted.

Importing the million reports cost the store's threads 32 s of CPU over three nodes in 0.2.0 (twice), and 50 s and 56 s with
search rows: randomly ordered keys nearly triple the engine's compaction time. The expectation was a much smaller cost. The
rates, 12,000 and 49,000 rows/s before and 28,000 and 17,000 after, are too noisy to compare. A separate keyspace for the
search rows is untried.

## Erasing with under 5% more disk: not reached

A compaction copies the records. With 4 million identifiers, just after their import, a node went from 782 MB through 1,185 MB to 470 MB, in 13 s. These options come from reading `fjall` and `lsm-tree` 3.1.14, and none was built:

| option | finding |
|---|---|
| merge a few tables at a time, with our own strategy | The trait's method takes types that the crate does not export. |
| `major_compact` | It keeps every input until the end, so it needs as much space as the copy. |
| a compaction filter | It is not shown tombstones, whose keys hold search hashes and tokens. |
| ingest a range again, and drop its old tables | A dropped tombstone revives its row in any table that extends beyond the range. |
| move the rows to a second keyspace by range, and route reads by the boundary | It can work, but needs hidden methods, and live writes would push every moved row through all levels. |

Each also needs 64 MB of padding to rotate the journal. The target needs [our own tables](store-layout.md).

A snapshot has only live rows, so its receiver now skips the copy, which it used to make right after each transfer. A member whose disks are over half full can therefore erase by
[replacing its nodes](node-replacement.md) in turn, during which it keeps saving.

Since values are encrypted, the end-to-end scan could not fail. It now decrypts every database with the node's keys, and searches the files for the search hash, with a kept report as the control.
