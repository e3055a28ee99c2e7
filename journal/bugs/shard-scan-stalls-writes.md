# A shard's scan stalled a large store's writes on a busy machine

**Found by** the store's developer, a model, in the [runs at ten times the size](../measurements/large-stores.md). It probably explains the [pauses of earlier imports](../measurements/import-at-scale.md) too.

**How it showed.** With 15 to 20 million reports, writes paused for 3 to 10 s near the end of an import, and during a sweep that expired many reports. Both rebuild shards. A sweep that changed no level and a compaction had no pause.

**Cause,** found by reading. A scan holds the index's writer lock for a 64th of the index. It ran on a bulk thread, which has a niceness of 10, and which pauses anywhere under a CPU quota. Every write waited for that thread to be scheduled.

**Fix.** The scan runs at the store's priority. Only the table's construction, which takes no lock, remains bulk work.

**Test.** `store_is_read_at_the_priority_of_its_writes`.

**Cost.** During a rebuild, scans take up to one core at normal priority, outside the pacing of a CPU quota.
