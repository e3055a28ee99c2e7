# The CPU time of the acceptors

## Problem

At 24,000 queries a second the five acceptor threads took 61 us per query and their sync threads 19. The target was 30
together. The profile showed AES (20%), binary searches for absent keys (12 to 15%), allocation, and, under overload, the
decoding of a whole stored proposal for each retried key. Serde visited every byte of a batch separately, on every member.

## Result

`steady.toml` at 18,000 queries a second, on a 32-core AMD EPYC virtual machine with a contended host, built without LTO.
The builds ran alternately, three times each. Figures are us per offered query over all nodes, from 3 s of `perf` samples.
Six of the nine runs lost more than 1% of their verdicts to CPU shortage, which lowers their figures.

| | before, `53a2609` | masks and encoding, `6798718` | and rounds, index, promises, `e8e40fd` |
|---|---|---|---|
| verdict fraction | 0.99, 1.00, 0.98 | 0.98, 0.79, 0.89 | 1.00, 0.96, 0.87 |
| acceptor threads | 71, 64, 71 | 66, 61, 62 | 49, 56, 57 |
| of that, masks | 17.0, 14.7, 14.5 | 11.7, 8.2, 9.2 | 8.8, 8.4, 8.8 |
| of that, the store's index | 8.9, 8.5, 8.1 | 8.5, 7.2, 6.5 | 2.5, 2.7, 2.1 |
| of that, promises | 2.5, 1.8, 2.1 | 3.2, 2.3, 2.7 | 1.9, 2.1, 1.9 |
| sync threads | 27, 26, 32 | 26, 31, 31 | 21, 28, 26 |
| members' masks and unsealing | 9.5, 7.4, 8.4 | 5.8, 5.6, 5.4 | 6.0, 6.1, 5.3 |
| serde outside JSON, all threads | 27, 24, 26 | 17, 18, 22 | 15, 16, 19 |
| `realloc`, all threads | 15.7, 14.7, 15.2 | 3.3, 3.3, 4.1 | 3.5, 3.3, 5.2 |

The third build also holds the write pacing of member links, which runs partly on the acceptor thread. At 24,000 queries a
second, three later runs gave 39 + 13, 37 + 11 and 45 + 13 us, with 91%, 97% and 93% verdicts.
**The target of 30 is missed.**

## Changes

- **Masks** use the cipher's parallel blocks ([masks](../design/masks.md)).
- **Vectors of labels, sealed tokens, group elements and lanes** are one byte string each, cast with `zerocopy`. A frame is
  sized first and allocated once, which removed 12 us of `realloc`: more than the bulk copies saved.
- **The index** puts new keys into a hash table, and sorts a second's keys only when it is old
  ([decision store](../design/decision-store.md)).
- **Recently read proposals stay decoded.** A retry read its proposal three times, and a failover of n queries decoded
  3 n^2 entries. The gain appears only with many retries, and was not measured by itself.
- **Promises** of an accept are looked up in a loop of their own, so that the cache misses overlap. Under 1 us.
- **Rounds.** The thread handles all queued messages under one commit, and then takes none until 2 ms plus 25 us per query
  have passed since the round began, at most 5 ms. This replaces the store's fixed 2 ms between commits, so a lightly loaded
  acceptor is as prompt as before. By calculation it adds 0.4 ms to the mean latency at 12,000 queries a second, and 1.5 ms
  from 24,000 on. The sync threads gained about 15% at 18,000, which is within the spread of the runs.

## What did not help

I expected the page cache to be much of a commit, because the profile showed ext4 walking the buffers of large folios.
A C loop of 3,000-byte commits with 1.5 ms between them, three runs on a loaded machine:

| method | CPU us per commit |
|---|---|
| overwrite zeros written 256 KiB at a time, `fdatasync` (kept) | 195, 270, 252 |
| zeros written 4 KiB at a time, for small folios | 309, 242, 339 |
| the same with `O_DSYNC` | 304, 250, 424 |
| `O_DIRECT` and `O_DSYNC` | 270, 186, 286 |

None is better. The largest items are the exits to the hypervisor and the sleeps, for the write and for the flush. Only
fewer commits help: 5 us per query at 24,000 a second needs about 10 ms between them, or 4 ms more mean latency than 2 ms.

Single arrays (query IDs, fingerprints) and nonces still go through serde's tuples. Postcard has no byte string without a
length, and these types are also the disk format. They are about 2 us per query; the rest of serde's time is spread over
code that runs once per frame with cold caches.

## What remains

Per query, each of five acceptors evaluates 520 AES blocks and about five BLAKE3 compressions, and encodes and queues a frame
of shares. After the masks (18%) no symbol exceeds 7%. The next large step is that acceptors beyond a quorum neither compute
nor send shares until a gateway asks. That would save up to 40% of the share work, and cost a round trip after each failure.
