# A shard's scan stalled a large store's writes on a busy machine

**Found by** the store's developer, a model, in the [runs at ten times the size](../measurements/large-stores.md). It probably explains the [pauses of earlier imports](../measurements/import-at-scale.md) too.

**How it showed.** With 15 to 20 million reports, writes paused for 3 to 10 s near the end of an import, and during a sweep that expired many reports. Both rebuild shards. A sweep that changed no level and a compaction had no pause.

**Cause.** A scan holds the index's writer lock for a 64th of the index. It ran on a bulk thread, which has a niceness of 10, and which pauses anywhere under a CPU quota. Every write waited for that thread to be scheduled.

**Fix.** The scan runs at the store's priority. Only the table's construction, which takes no lock, remains bulk work.

**Test.** `store_is_read_at_the_priority_of_its_writes`. On processes, I pinned only the bulk threads to a core with 12 busy loops during an import's commit, once each:

| store | build | saves that failed | slowest, s |
|---|---|---|---|
| 20 million | release, before the fix | 44 of about 88; none without the loops | 6.1 |
| 2 million | unoptimized, before | 22 of 48 | 16.7 |
| 2 million | unoptimized, after | 0 of 48 | 1.0 |
| 20 million, during a sweep | unoptimized, after | 23 of 88; 6 of 40 without the loops | 3.2 |

The last build is too slow for that store even without the loops, so an optimized one still has to be tried at that size.

**Cost.** During a rebuild, scans take up to one core at normal priority, outside the pacing of a CPU quota.
