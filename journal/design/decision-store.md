# The decision store

## Problem

An acceptor syncs each accepted value before it votes, and must find it again for an hour: 43 million
queries at 12,000 a second. Nearly every `get` is for an unknown key, on the thread that serves live
queries. The targets: 200 bytes of disk per query, little memory, no pause over 1 ms, and a fast restart.

## Design

Proposals are appended whole to a segmented log, so the 37 nonces and the digest of a batch are stored
once. The sync thread does the `write` as well as the `fdatasync`, because a write can block on a slow
disk; unsynced records are read from the queue.

Query IDs carry their timestamp, so the index is split by second, and expiry drops whole buckets. A
bucket holds 8-byte slots: 38 bits of keyed hash and a record number. An unknown key reads the disk only
on a hash collision, once in 23 million lookups at 12,000 keys a second.

At first (`53a2609`) slots were always in sorted arrays. That looked fast in a hot loop, but in the cluster
each step of a binary search missed the cache: 8.5 us per query over five acceptors. New slots now go into
a hash table (2.4 us), which is sorted into an array once eight newer buckets have a large one.

Options rejected on paper, and not built:

| option | reason |
|---|---|
| hash map from the 18-byte key to an offset | 30 to 60 bytes per query, and rehashing pauses |
| an LSM engine | disk reads for unknown keys unless filters are pinned, and compaction of data that only expires |
| an index file per segment | a restart would not verify the data, so corruption would fail a live query instead of being refilled by recovery |
| digest deltas stored in each record | dropping one corrupt record would leave its bucket's digest wrong |

## Measurements

The table is of the first index. `cargo run --release -p nilhaven-decisions --example decision_bench`: 43.2 million queries, 10 per
proposal, 1% retried, on a 32-core AMD EPYC virtual machine shared with other jobs.

| | load average 37 | load average 120 to 290 |
|---|---|---|
| disk per query | 79.8 B | 79.8 B |
| memory per query (after reopening) | 9.7 B (9.3) | 9.7 B (9.3) |
| `append` of 10 queries, p50 and p99 | 7.7 and 77 us | 7.9 and 76 us |
| `append` over 1 ms elapsed, of 4.3 million | 2,303 | 3,441 |
| `append` over 1 ms of CPU time | not measured | 39, at most 2.5 ms |
| `get` of a stored key, cold page cache, p50 and p99 | 0.13 and 1.4 ms | 0.18 and 7.6 ms |
| `get` of an unknown key in a cold bucket, p50 | 5.5 us | 7.2 us |
| expiring all 3,600 buckets at once | 62 us | 44 us |
| reopening, warm and cold, on 8 threads | 4.0 and 4.0 s | 18.7 and 12.7 s |

Nearly all slow appends were waiting and not computing. I did not trace the other 39; page faults are the
likely cause.

With the hash tables, on 4 cores at load average about 20: 9.4 B of memory per query; `append` p50 5.6 and p99
83 us, with 365 calls over 1 ms of CPU time (at most 19 ms; not traced); `get` of a stored key of any age
up to an hour, from a cold page cache, p50 0.14, p99 0.57 and at most 2.7 ms.

## 200 bytes per query at low rates

A proposal costs about 365 bytes plus 44 per query. One query per proposal is 408 bytes and three are 140
each, so the 200-byte target is missed when batches average under 2.4 queries. With 500 batches a second
that is below about 1,200 queries a second, where an hour takes at most 0.85 GB, a quarter of what the
peak needs. **The target remains missed there.** No change to the store alone can meet it, and the one
sound design needs a second mask PRF.

The 37 nonces are 296 of the 408 bytes, which leaves them 88 bytes, or 19 bits each.

| option | why not |
|---|---|
| shorter random nonces | A coordinator that replays one batch sees a 19-bit nonce repeat after about 900 responses. Equal masks reveal a change of score. |
| store the acceptor's own share instead | A value that a minority accepted must be proposed to other acceptors, and an empty disk is refilled from peers. Both need the nonces, because an acceptor cannot derive its share from fewer than t others. |
| erasure-code the nonces over the committee | Phase 1 may find a value on a single acceptor. Even a third of the nonces makes 211 bytes. |
| the node's number as the nonce of its first answer to a batch | A restarted node does not know what it has answered. Waiting out the replay window relies on clocks, against P7. |
| one random nonce per process, replaced before it would be used twice for a digest, and a table of nonces in each segment | About 150 bytes with 40 members, but **unsound with the present PRF**; see below. |

I first took the last option for sound, since the pair of digest and nonce stays unique. But the PRF sees
only a 128-bit hash of that pair, and nothing but the nonce, chosen after the digest, keeps a coordinator
from searching for collisions. With two replicas' nonces known in advance, 2^64 hashes find two batches
with equal masks, one with a real token and one with junk. The difference of the responses is the member's
score (P3).

The option becomes sound if the context has 256 bits, as two CBC-MAC blocks under separate subkeys. Stored
values must still open, so every acceptor would keep both PRFs and both sets of key schedules, and a record
would depend on a table elsewhere in its segment. It would still exceed 200 bytes from about 85 members,
at one byte each. That is too much permanent risk for disk space that is already provisioned for the
peak, so it is not built.

## The cost of a commit

I expected a sync to be cheap in CPU time. On this virtual disk it is not. A C loop of 2,000-byte
commits, three runs at load average 78:

| method | CPU us per commit | elapsed us |
|---|---|---|
| append, `fdatasync` | 333, 278, 364 | 810, 831, 1460 |
| overwrite zeros, `fdatasync` (kept) | 227, 203, 233 | 717, 723, 927 |
| overwrite zeros with `O_DIRECT` and `O_DSYNC` | 173, 192, 200 | 646, 782, 835 |

Padding files with zeros, 256 KiB at a time, saves 30% by itself, because most syncs then change no
metadata. Direct I/O would save 15% more, but each retry would then read the disk on the serving thread.

The larger factor is the number of commits, which `min_sync_interval` capped until the
acceptor's [rounds](../measurements/acceptor-cost.md) replaced it (`fa5ea05`). At 1,200 proposals a second
(`--paced`, three runs, load average 75 to 120):

| interval | commits per second | sync thread CPU us per query | p50 ms until synced |
|---|---|---|---|
| 0 | 320, 382, 529 | 10.4, 11.8, 13.4 | 5.4, 4.9, 2.7 |
| 2 ms (default) | 267, 300, 382 | 11.2, 11.4, 13.8 | 5.5, 4.7, 2.3 |
| 4 ms | 222, 215, 233 | 11.3, 10.8, 10.8 | 4.7, 4.9, 3.6 |

These runs show no clear difference: the busy disk already limited commits to a few hundred a second.
The default was for a fast disk, where it bounded commits at 500 a second for about 1 ms of mean latency.
That case is not measured.
