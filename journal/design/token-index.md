# The feature index

## Problem

Every member looks up every queried token, and about 97% of lookups miss. The largest member has 400
million identifiers. The targets: at most 32 bytes of memory each, a lookup time that grows little with
size and does not tell a match from a miss, no pause for readers, a restart in seconds, and 340 million
entries on an 8 GiB disk.

All figures come from `cargo run --release -p nilhaven-index --example index_bench`, on a 32-core AMD
EPYC virtual machine shared with other jobs (load average 25 to 300). Medians per batch survive that
load; means, maxima and elapsed times are inflated by it.

## Entry size

Features pack into 8 bytes. With the whole 16-byte token, 340 million entries are 7.6 GiB, which leaves
no room to compact. The index keeps a 96-bit hash instead: 20 bytes, or 6.3 GiB. One lookup against 2
billion entries matches falsely with probability 2.5e-20; at 276,000 lookups a second that is once in
4 million years. An 80-bit key would save 2 more bytes and err once in 70 years, so I kept 96. The price
is that the index cannot list tokens, and replicas copy its files instead.

## Memory layout: three designs

50 million entries, batches of 64, three runs with the designs side by side (load average 165 to 315).
The growth phase inserts 10% more while a second thread reads.

| | standard hash maps | sorted arrays + change maps | cuckoo (kept) |
|---|---|---|---|
| commit | 7d3d169 | b5f27ea | 433aed8 |
| bytes per entry after opening | 33.6 | 21.0 | 25.4 |
| peak resident bytes per entry, after growth | 33.4 | 25.9 to 26.2 | 29.9 |
| ns per miss | 771, -, 713 | 205, 189, 206 | 72.1, 99.8, 81.7 |
| ns per match | 1537, -, 1437 | 214, 197, 214 | 72.1, 99.8, 81.7 |
| reader's p99.9 per batch during growth | 6 to 24 ms | 38 to 118 ms | 0.06 to 0.11 ms |
| open, warm page cache | 7.3 to 22 s | 1.0 to 2.2 s | 1.8 to 4.3 s |

The second hash map run hit the 100 s limit of the comparison. The hash maps were the first, naive
version: SipHash, a lock per lookup, no prefetch and no huge pages. Tuning would make them several
times faster, but would not change their size or the extra cache miss that only a match pays.

Sorted arrays are the smallest and load fastest. A lookup is two dependent cache misses plus a probe of
the change map, a match is 4% slower because its prefix range is longer on average, and readers wait
whenever the writer is descheduled with the lock held.

The cuckoo table has 64-byte buckets of three entries and a sequence counter. A lookup reads exactly
two cache lines, both known in advance, and selects the value without a branch. Match and miss agree to
0.2 ns. Readers take no lock; they spin only if the writer is inside one five-store write to their
bucket. The load stays between 70% and 93%, so an entry costs 23 to 30.5 bytes, plus 2% during a resize.
An empty index maps 256 KiB, of which untouched pages cost nothing.

## Is it flat?

In memory accesses, yes. In time, no: a miss of the target. The control is a C loop of prefetched random
reads from huge pages, on the same machine.

| entries | table size | ns per lookup | control, ns per two lines |
|---|---|---|---|
| 1 million | 25 MB | 27, 38 | 15, 16 |
| 50 million | 1.3 GB | 46 to 100 | 24, 40 |
| 400 million | 10 GB | 125 (one run) | 100, 109 |

The control grows in the same way, probably from nested page walks, and at 400 million the index is within
25% of it. I expected 30 ns at every size. Keeping both buckets in one 4 KiB page would halve the walks,
but 192 slots per page vary too much in occupancy for 32 bytes per entry; I did not build it.

Prefetching in a loop of its own (52215bc) replaced a ring that interleaved prefetches with probes:
75 and 46 ns against 78 and 116 at 50 million. That is within this machine's noise, but it is simpler.

## Cold caches, and both buckets in one page

A node looks up 20 to 250 tokens after other work has emptied its caches, which the figures above miss. The control loop,
in nanoseconds per lookup of two lines in batches of 24 and 192, by the distance between the two:

| table | anywhere | within 2 MiB | 256 KiB | 32 KiB | 4 KiB | one line only |
|---|---|---|---|---|---|---|
| 24 MB | 37, 19 | 37, 19 | 36, 19 | 36, 18 | 33, 17 | 31, 16 |
| 1.3 GB | 96, 55 | 93, 55 | 88, 54 | 78, 40 | 59, 33 | 59, 32 |
| 10 GB | 143, 85 | 133, 81 | 130, 79 | 108, 62 | 86, 46 | 88, 46 |

So the cost is the page walk, and a second line in the same 4 KiB page is free. A filter that reads one line for a miss would
gain nothing over that, and would make a match slower than a miss. The objection above, that pages fill unevenly, is met as in
vacuum filters: some keys have both buckets in one page, and the others may move anywhere. Memory per entry is the same.

Two smaller changes came with it (49637e9): the 64 tables' addresses lie side by side instead of behind a pointer each,
and 128 lookups are prefetched together instead of 32. Nanoseconds per token, with the versions running side by side, two
processes each; `index_bench` reads 32 MB between cold batches:

| 50 million entries | cold, batches of 20 | cold, batches of 250 | warm, batches of 64 |
|---|---|---|---|
| before | 912, 915 | 256, 326 | 94, 146 |
| the two smaller changes | 697, 871 | 187, 282 | 83, 150 |
| and three keys in four within one page | 570, 604 | 144, 236 | 77, 104 |

Three in four were too many. While 30 million entries grew by a tenth, nine insertions found no slot, and each copied a whole
shard: the slowest batch of 1,000 took 138 ms instead of 25. With **half** of the keys in one page, none failed, the longest search
examined 331 buckets of the 2,048 allowed, and a test now fills a table to 93%. Three processes each, at a quieter time:

| 50 million entries | cold, batches of 20 | cold, batches of 250 | warm, batches of 64 |
|---|---|---|---|
| before | 232, 336, 563 | 128, 147, 137 | 49, 88, 77 |
| half of the keys within one page (kept) | 145, 149, 170 | 85, 119, 90 | 41, 74, 39 |

The remaining figures are with three in four. At 1 and 12 million entries, processes of one version differed by up to a factor of three, and no gain could be shown. In a cluster
with 500,000 identifiers the index took 2% of the member threads' time before and after. At 1 million, cold batches cost 260 to 500
and 140 to 200 ns, so with cold caches the time is much flatter than with warm ones. 400 million were not measured again.

## Resizing

I first copied a shard in one step, reasoning that only the writer waits. But the writer is the store's
replication thread. The slowest batch of 1,000 inserts took 163 ms at load average 38, and a shard is
eight times larger at 400 million. Now each update copies 20 buckets of at most one shard, and writes go
to both tables meanwhile. Side by side at load average 165 to 315, the slowest batch fell from 637, 566
and 826 ms to 62, 109 and 262 ms; what remains includes waiting for a core.

## Checkpoints

Tokens are uniform, so any batch of reports dirties every shard, and rewriting dirty shards rewrites
everything. A checkpoint instead appends its changes to a log and replaces a small catalog of lengths
and CRC-32s. When the logs reach 1/16 of the data, a background thread merges them into the sorted
shard files, one at a time. Disk use was 20.0 to 21.4 bytes per entry.

The merge reads only files. Writing shards from memory would have been less code, but would put updates
newer than the marker into the checkpoint, and replaying a report adds to a count.

At load average 25 to 38, 50 million entries opened in 1.2 to 1.7 s warm and 1.9 to 2.8 s cold, on four
threads. 400 million took 40 s warm and 58 s cold at load average 180 to 250, with 25.4 resident bytes
each. First-touch page faults cost 3.5 ns per byte on this machine, which is 35 s of CPU for 10 GB.

## A bug found by reading

The zero token hashes to the zero key, which empty slots also hold, so an update could go to an empty
slot and leave the old entry in place. Slots are now matched only if occupied.
