# A member node's memory under constant load

## Problem

In a 4-minute run of `peak.toml`, every member node's resident memory still grew by 20 kB/s. A node there tokenizes
about 230 identifiers and stores 3 reports a second. The two were traced apart, at higher rates, on a shared 32-core
virtual machine, with `MIMALLOC_ALLOW_THP=0` so that memory does not move in steps of 2 MiB.

## Most of it is the token cache filling

Four members with one gateway each, 4,600 identifiers/s per gateway, and no reports. Megabytes per member (three nodes):

| `token_cache_capacity` | 1 s | 6 s | 12 s | 20 s | 28 s |
|---|---|---|---|---|---|
| 65,536 (the default) | 88.6 | 93.7 | 98.6 | 97.4 | 97.2 |
| 1,024 | 87.3 | 87.7 | 88.2 | 88.0 | 88.2 |

The cache takes 9 to 10 MB and then stops, and nothing else on the query path grows. By arithmetic it fills in 5 minutes
at an average node of `peak.toml`, and in 13 at the smallest member's. Its size stays, because hits save curve arithmetic.

## The rest is memtables

`measure_store memory` grew by 840 B per report and node, or 2.5 kB/s at peak, in a straight line for 42,000 reports. A
report enters three memtables: log, records and index changes. Each is flushed at 16 MiB, which takes hours.

Smaller memtables would slow imports, and `fjall` fixes the size when a keyspace is created. Instead each node flushes
every two minutes, if a database holds at least 256 KiB. Megabytes for three nodes, at 100 reports/s:

| reports | 3,000 | 6,000 | 9,000 | 21,000 | 42,000 | 54,000 | 72,000 |
|---|---|---|---|---|---|---|---|
| no periodic flush | 27.7 | 35.3 | 42.7 | 73.6 | 127.7 | | |
| every 120 s, or 12,000 reports | 27.5 | 36.1 | 43.5 | 73.5 | 75 | 81 | 118 |
| every 3.5 s, or 400 reports as at peak | 25.9 | 30.5 | 31.6 | | | | |

The last row is the one that resembles a real run: 5,400 reports are 30 minutes. Its slope falls to 180 B per report and
node, part of which is the index and the block cache (at most `cache_bytes`). A flushed memtable is freed only at the next
flush, when `fjall` drops old versions, so the level is that of two intervals. The second row's rise after 54,000 reports
came with the fourth and fifth flushes. The first compactions are the likely cause; it was not traced.

One flush a second, as 120 nodes on one disk cause, left another process's `fdatasync` at p99 1.5 ms against 1.2.

## The 30-minute soak

With the whole consortium (15a7bdb), members still grew after the token caches had filled: by 4.9 kB/s per node over the last
ten minutes, and 3.7 over the last five. Two runs of four members for 24 minutes, at the same rates per node, with a small token cache
and without huge pages, separate the causes. Megabytes for twelve nodes:

| minute | 1 | 6 | 12 | 18 | 24 |
|---|---|---|---|---|---|
| no reports | 398 | 399 | 400 | 400 | 400 |
| 3 reports/s per member | 402 | 419 | 431 | 440 | 444 |

The query path does not grow. The store does, ever more slowly: 0.9 kB/s per node at the end. That fits a block cache that
fills towards its 32 MiB. The periodic flushes also bring a compaction every eight
minutes, which shows as a rise of 1 to 2 GB in the members' disk use.

## Most of the remaining growth is the block cache

`measure_store memory` ran for 40 minutes in a debug build, patched to flush every 3.6 s and to take the options below. Its 240,000 reports and their flushes
are those of 22 hours at peak. Megabytes for three nodes, one run each:

| reports | 12,000 | 60,000 | 120,000 | 180,000 | 216,000 | 228,000 | 240,000 |
|---|---|---|---|---|---|---|---|
| defaults | 44 | 78 | 128 | 182 | 212 | 211 | 214 |
| `cache_bytes` of 1 MiB | 43 | 63 | 72 | 85 | 91 | 88 | 91 |
| the same, a log of 2 MiB, and a checkpoint every 20,000 changes | 50 | 66 | 84 | 90 | 95 | 95 | 94 |

With the defaults a node grew by 270 B per report, or 0.8 kB/s at peak, as in the soak. That stopped at 216,000 reports, 40 MB above a node with the small cache.
What remains is about 50 B per report, each with a new identifier. Half of that is the index; the other half was not traced.

## The two-hour soak

A release build of d14015a4 ran `soak.toml` for 7,200 s, cut to 7 members and 3 aggregators at the peak's rates for each member: 2,100 queries/s, 21 reports/s and 3.5 million identifiers. One member was down.
The machine was saturated by other work, so only 88% of the 15 million queries got a verdict. There was no wrong answer. Megabytes for one node, as the mean of 18 and of 3:

| minute | 1 | 14 | 29 | 44 | 59 | 74 | 89 | 104 | 119 |
|---|---|---|---|---|---|---|---|---|---|
| member: memory | 137 | 210 | 237 | 250 | 261 | 264 | 270 | 275 | 276 |
| member: disk | 84 | 93 | 103 | 115 | 124 | 135 | 134 | 145 | 154 |
| aggregator: memory | 126 | 174 | 196 | 188 | 186 | 197 | 202 | 197 | 198 |

**A member node's growth slows from 1.8 MB a minute in the second quarter of an hour to 0.2 in the last half hour.** That fits the bounded caches: the block cache of 32 MiB, query traces of 10 MiB and flagged queries of 8 MiB.
The run does not separate them, and does not show that the growth ends. Its disk grew by 0.6 MB a minute, which was not examined.
