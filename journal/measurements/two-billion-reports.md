# Two billion identifiers as real reports

**Question.** Earlier runs at this size had random tokens in the index and nothing else. Do 40 members answer 17,000 queries/s when every identifier has its records,
search rows and expiry rows, reports are filed and expire, and the largest member rebuilds a node? Three replicas need 1.1 TB, so one machine cannot tell.

## Loading

| option | finding |
|---|---|
| Import through the API | At 90,000 identifiers/s the largest member takes 20 minutes, and the aggregators would evaluate 2.5 billion tokens. |
| Build each store from a vector of reports, as for small histories | A report takes about 400 bytes of memory, so 100 million identifiers do not fit. |
| **Stream reports in ID order** (`stream_initial_state`) | Records are ingested as they are generated, and the other rows are sorted in memory. On four cores, 9.2 million identifiers took 62 s, 154 s of CPU time and 187 bytes each. |

Report IDs are uniform UUIDs, drawn for each block of identifiers from that block's part of the ID space, so that no pass sorts the records.
A test compares the rows with those that saves leave. The store is fully merged, as after a snapshot or a compaction, so reads are cheaper than right after an import.
The checker derives each report's expiry time from the seed. The random tokens remain for large histories without `lifetime_days`, whose history files must still check.
