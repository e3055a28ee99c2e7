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

## Layout

132 EPYC virtual machines with 384 cores, at the sites of [scale-runs.md](scale-runs.md): five aggregators of 8 cores, a machine for each of the 120 member nodes (8 cores for the largest member, 4 for the next nine, else 2),
and seven for the load. **A machine had 24 GiB of free disk, so `member_skew` was 0.3 instead of 0.8:** members held 37 to 102 million identifiers, 1.999 billion in all, and none had 330 million.
`lifetime_days` was 200, so about 80 identifiers expired in each second, while 120 reports were filed. Loading took 4 to 8 minutes on each machine.
Other tenants took 5 to 22% of the aggregators' and the largest member's CPU time on average, and up to half for 30 s. Five machines were replaced for that.

## Queries at 17,000/s

Release builds, one run each, in order. Runs 1 to 3 had 5865ceb9 with the resumable transfer and the write queue; the others had fc00623a with the queue and the prefetch.

| run | s | situation | verdicts in time | complete | p50, p99.9 ms | answers that differ from the model |
|---|---|---|---|---|---|---|
| 1 | 90 | relays saturated, see below | .9880 | .80 | 141, 240 | 0 |
| 2 | 30 | the same | .9769 | .76 | 148, 348 | 0 |
| 3 | 420 | the largest member's leader loses its disk at 58 s; the transfer outlasts the run | .9974 | .994 | 129, 200 | 70 |
| 4 | 480 | the same at 26 s, and the node is ready at 456 s | **.9970** | .986 | 133, 202 | 1 |
| 5 | 45 | no fault | .9993 | .995 | 129, 195 | 1 |
| 6, 7 | 45 | no fault, and **1 million identifiers** on the same machines | .9970, .9975 | .986, .992 | 135, 205; 129, 203 | 0, 0 |
| 8 | 45 | as run 5 | .9971 | .986 | 136, 210 | 0 |

**The target of 99.99% is missed, but these machines miss it as much with a small history.** They cannot show what the size costs below a few tenths of a percent; it adds about 10% to the members' CPU time.
In run 4 the largest member lost 11 queries in a second in which none of its machines had over 15% stolen, and 30 when one had over 45%. The second of the kill lost 724.
Run 3 also had 14 s in which that member refused about 1,000 queries/s as `overloaded`; that is unexplained. No acknowledged report of a run was lost.

**A mistake: the import between runs 2 and 3 had random phone numbers, and some are also the workload's.** The checker does not know those reports. It prints three violations of a run, and each of the five that it printed
names a number in the imported file. The other 67 of run 3 were not examined; about 65 collisions are expected. Runs 4 to 8 had a population of 124 million, which leaves only the collisions with the history.

**The same mistake at a small size, with a checker that models the import** (`bench check --imported`). Run 3's history and file are not in the repository, so its 67 answers themselves stay unexamined.
Four members of one node had 20,000 identifiers. Member 0 imported 50,000 random phone numbers, half of the range that the workload uses. A tenth of the workload's identifiers are phones, and
each query named one, drawn uniformly from a population of 25,000 or from the history. So 5% of the verdicts should differ, or slightly fewer where the member's level was already as high. One run each, at 100 queries/s:

| run | verdicts | predicted differences | import not modelled | modelled | modelled at the wrong member |
|---|---|---|---|---|---|
| after the import, unflagged identifiers only | 5,966 | 298 ± 17 | 282 | **0** | 282 |
| after the import, half of them flagged | 6,093 | up to 305 ± 17 | 324 | **0** | 326 |

A run of 2,075 verdicts before the import had no difference, and 93 when the checker was wrongly told of the import (104 ± 10 predicted). So an unmodelled import gives the predicted number of differences, and the product's sums over imported reports are right.

## The largest member

| | measured at 102 to 105 million identifiers | target |
|---|---|---|
| import of 3 million, with 64 batches in flight | saved in 36 s: 82,000/s, against 93,000/s at 14 million on one machine without LTO. Followers lagged and were not ready for up to 4 s | 200,000/s |
| that import's commit, which rebuilds 256 shards through saturated relays | unfinished after 4 minutes, with the member covered | |
| bytes kept for each identifier, which has 1.25 reports | 188, or 150 for each mention | 120 |
| memory of a node, with 1.5 GB of other members' tables | 5.3 GB; the smallest of all nodes had 2.8 | |
| restart of all 120 nodes | ready after 8 s; all members covered after 28 s | |
| disk replacement | 577 s, with a `kill -9` from which it resumed; 425 s with the prefetch | resumes |
| longest save meanwhile | 6.1 s, of which the node was down for 5; afterwards 1.6 s | 5 s |
| erasure | no room. At a member with 54 million: 154 s, and 77% more disk | 5% |
| backup, stopped after 10 s | 39,500 reports/s, so about 28 minutes and 21 GB. One page is in flight, and every process is mostly idle | |

Not measured: restore, incremental backup, and bytes written, since the rotation of the tables was mixed in.

**The transfer was serial.** The source read a chunk only once the previous one had arrived, which gave 38 MB/s. It now reads the next one meanwhile, and reached 70 MB/s while little time was stolen, bound by that thread.

## The first start saturates the relays

The stores had no look-ahead cursor, like those of release 0.5.0. Scheduling 3.5 days of expiries kept the largest member's followers from being ready for 70 s, and all members were covered after 425 s.
Each relay then kept sending 480 of its 500 Mbit/s without any query, dropped 50 payloads a second, and members withdrew hundreds of times. Every member rotated its shards at four times the idle speed,
so the changes since its first shards had doubled its budget twice; the scheduling is the likely source. It had not ended after 12 minutes. A restart of the members, which resets the budgets, left 70 Mbit/s for each relay, and no further withdrawal.

By the budget's rule, two doublings stayed for two windows of 15 minutes, and the last for 30 more. Those that a first delta needs now end as soon as the changes fit, since they say nothing about later ones. In the budget's unit test,
four times the idle traffic falls to twice within 9 minutes, and to idle within 17. **This shortens the saturation and does not prevent it**, and was not run on a cluster. If changes continue to overflow the delta, the windows apply as before.

The [later fix](../bugs/first-tables-saturate-relays.md) delays the first shards until the cursor has caught up, and limits the first delta.
