# Holders keep their tables on disk

## Problem

Holders had tables in memory only. If all holders of one kind restarted while the owner was down, verdicts omitted the owner and its
cohort mate until it returned. A known-issue script showed it every time, and an upgrade that restarts the whole consortium is such a restart.

## Decision

The disk is a cache of the payloads as the owner sealed them. Loading a file is the same code path as a fetch: MAC, decryption, holder
assignment, memory limit. Which version counts is still decided only by the relays' minimum. So the disk needs no checksum, no atomic
write, no recovery and no attestation: a bad file is deleted and fetched again.

A sans-IO mirror compares memory with the files after each change, and once a second. Every reason to forget a payload (eviction, a new
manifest, another kind, a retired CA, the memory limit) thereby erases it, without code of its own.

## Options for the idle traffic

An owner publishes a version each second, changed or not, and each becomes the minimum. Only the last row was built; the others are calculated.

| option | syncs/s for a member of three nodes | why not |
|---|---|---|
| every node writes each version to a new file, renames it, and deletes one | 48 | 1,900 syncs/s with 40 members on one machine |
| write only versions that changed | about 0 | Holders or relays would learn the second of each report. |
| write without a sync, and sync when the owner falls silent | 0 | A power failure of the owner and its holders within 3 s loses the cover. It is the next step if 3,200 syncs/s for 400 members on one machine prove too many. |
| one journal for all owners, with group commit | under 8 | Eight arrivals a second rarely share a sync, and erasure needs compaction. |
| the node that sends the receipt overwrites its evicted version in place; its siblings write versions only after 2 s of silence | 8 | chosen |

## Measured

One machine with 32 shared cores and ext4 on a virtual disk, three nodes for each member, round trips of 10 to 40 ms. The new code is a debug build
and 0.5.0 a release build, which overstates the cost. Traffic is for one member, over 15 idle seconds; latency is over 600 single saves.

| build | members | load average | syncs/s | kB/s to the disk | ms/s in writes | save: mean | fastest | 99% |
|---|---|---|---|---|---|---|---|---|
| 0.5.0 | 10 | 5 | 0 | 1.2 | | 765 ms | 183 | 1,293 |
| new, three runs | 10 | 2, 4, 12 | 7.8 to 7.9 | 66 to 68 | 4.5 to 10 | 763 to 766 | 204 to 234 | 1,282 to 1,294 |
| 0.5.0 | 40 | 43 | 0 | 1.1 | | 775 | 221 | 1,286 |
| new | 40 | 41 | 8.1 | 65 | 9.9 | 778 | 256 | 1,296 |

A write with its sync takes 0.6 to 1.3 ms, which is what an acknowledgement gains; the mean cannot resolve it. All 120 member nodes write 2.6 MB/s together.
The payloads are 40 kB/s of the 65; the rest is rounding to pages.

## Details that a first version would get wrong

- **Order of loading.** A holder keeps only one unreferenced shard for each range, so versions are loaded first.
- **Loading takes seconds with 9 GB,** and the same thread reads the node's own witness, so it is incremental. Meanwhile a receipt would list shards
  as missing, and the owner would rebuild all of them. Such receipts are withheld.
- **A full or stalled disk** must not hold receipts back, or the owner withdraws, which is worse than a cover from memory. A receipt waits 0.5 s at most.
- **The store shares the disk,** so tables leave it a reserve.
- **A removed member** never applies the manifest that removes it, so it needed a check of its own. On a cluster, its nodes kept their 33 files until that version was
  sent to them, because peers had already disconnected them.

## Attack

The independent reviewer of the design, a model, found no wrong answer, and three points on erasure. A retracted level stays on disk until its shard rotates, and a removed node that
never gets the manifest keeps its files: the manual says both. A node with an old manifest can load a kind that it has since lost. It accepts the other kind only under the new manifest,
which replaces the first, and the owner has then built every shard under new keys.

A second model found that disk backups outlive an erasure, and that the reserve is less than a compaction needs; both are in the manual. Two of its findings stay: loading delays the node's own readiness,
and a restart no longer clears a single holder's versions of a session that its restored owner lost before any minimum. That holder refuses the owner until its next higher term.

## Tests

With receipts that do not wait, `cover_survives_a_crash_of_every_member_at_the_acknowledgement` fails. The earlier tests of restarts now start
holders from empty disks, so that they still exercise fetching; one failed before that change, because the holder now had data. The random schedules start holders from empty, old and current disks.
