# A layout for 330 million identifiers at one member

**Only the packed IDs are built.** The store stayed on `fjall`, with [encrypted values](encryption-at-rest.md) and [other merge settings](../measurements/import-at-scale.md).
The design comes from reading the store and the libraries, and its figures are estimates.

## Problem

At 20 million identifiers, release 0.5.0 was measured to keep 188 bytes and write 2,700 for each. The targets are 120 and 500, an import of 200,000
identifiers/s, an erasure with under 5% more disk, and files that allow encryption, resumable snapshots and incremental backups. The causes:

- The report ID is stored 4.9 times, as text.
- Each row goes through the state's journal although the Raft log can replay it, and then through leveled merges of random keys.
- The index rewrites all shard files whenever its logs reach 1/16 of them (`COMPACTION_DIVISOR`). While it grows, that writes about 17 x 20 = 340 bytes
  for each token, **whatever the engine**. A divisor of 2 gives 60, but `read_changes` must then stop loading all logs at once.

## Options

| option | finding |
|---|---|
| `fjall` with more keyspaces | No I/O hook, so keys stay in plaintext and no disk can be injected. Its journal keeps erased rows ([erasure](erasure.md)). |
| `lsm-tree` alone | No journal, but no I/O hook either. Erasure by key range would depend on its internals. |
| `coordinode-lsm-tree` 7 | It offers encryption, but has 340,000 lines, and a 5.x store needs an offline converter. |
| 256 partitions by ID hash | Export, search and purge page in key order, so each page would merge 256 partitions. |
| record numbers | About the same size as packed IDs, and the search and purge cursors, which are in ID order, would break. |
| **proposed:** `tantivy-sstable` files, `fastbloom` filters, our own catalog and merge schedule | The library writes to any `Write` and reads through a `FileHandle`, which is the I/O hook. |

The proposal makes about 1,000 lines of an LSM tree ours, which is its risk. If that is refused, packed rows on `fjall` should still approach 120 bytes, but miss the other targets.

## Design

- **Files.** Immutable sorted tables with random 128-bit names, in 4 KiB pages with a 16-byte trailer. One atomically replaced catalog lists the runs, each with a start key. All I/O goes through one trait, in a crate without policy imports.
- **Writes.** Only the first MiB of a memtable is journaled, so an import is not, and the Raft log replays it. Check first that `Divergence::Empty` and attestation tolerate a state that falls back after a process crash.
- **Merges.** Size-tiered with a fan-in of 8, several at once: about 2.7 writes of a row at 20 million, and 4 at 330 million. Each step commits one output table and raises the inputs' start key; without that key, a dropped tombstone would revive a row. The cost: a search reads a block of each run, up to 35.
- **Erasure.** Rewrite only tables with shadowed rows or tombstones, one at a time, oldest run first. Tombstone keys hold search hashes and tokens, so they must go too.
- **Rows.** An order-preserving prefix code packs a UUID in 21 bytes and a digit in 4 bits. The record omits its ID. A report with two identifiers takes: record 106, search 59, expiry 24, tallies 6, index 37, filters and pages 4. That is 118 bytes for each identifier, and about 470 written. Both margins are thin, and the second is gone at 330 million. Erasure tests must then search for the packed forms too.
- **Migration.** The packing keeps the key order, so each key prefix converts in one pass on its own thread. A rename commits it. Estimate: 15 to 30 s at 20 million.

## How the later features fit

- **Encryption.** The page trailer becomes an AEAD tag, with the page number as the nonce. A file's key is derived from a data key and its name, and the catalog has each file's key ID. Rotating the outer key rewraps the data keys; rotating a data key rewrites tables as an erasure does. The Raft log and the index files need the same pages, or sealed entries: that is not designed yet.
- **Snapshots.** The sender pins a catalog, and the receiver keeps complete files across interruptions and asks for the missing names. Replicas merge independently, so a new leader must let the same sender continue. The pause of saves is a separate change: the new node must sync log entries before it has the state.
- **Incremental backups.** Merges and erasures rename files, so back up log entries since a position, with tokens and the OPRF key's identity. A compaction purges the log, so a daily backup needs rows from log index to report ID, which the 118 bytes omit.

## Plan

1. Packed IDs and records on `fjall`, with the migration and the reference model; and the index's compaction. Neither depends on the engine.
2. The table crate, with a crash at each I/O call of an in-memory directory. Then move the state to it, and measure at 2, 10 and 20 million. The serial apply, 8.6 µs with today's journal and memtable, must fall below 5.
3. Snapshots by file, encryption, and backups with tokens, which also end the restore's budget problem. Then the runs at 100 million and 2 billion.
