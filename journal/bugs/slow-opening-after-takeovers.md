# Opening the decision log took quadratic time after takeovers

**Found by** a developer, a model, who measured why [aggregators recover slowly under load](../measurements/promise-check.md).

**Symptom.** A restarting aggregator read 69 MB to open an intact log of 50 MB.

**Cause.** To correct the digest of a second, the opening decoded both records of each repeated key, once for each key. A takeover repeats a whole proposal, and proposals grow under load.

**Fix.** It reads each such record once for each second.

**Test.** `repeated_proposal_is_read_once_for_all_its_superseded_votes`.

**Cost.** None.

## Measurements

These are from a debug build with optimizations, on a shared machine with a load average of 150 to 300. `decision_bench --seconds 180 --takeovers` writes a twentieth of an hour at the peak rate, and repeats 1% of the proposals.
Opening, on 8 cores, in alternating runs:

| queries in a proposal | before, s | after, s |
|---|---|---|
| 24 | 0.71, 0.66, 0.86 | 0.68, 0.63, 0.72 |
| 240 | 1.93, 1.67, 1.89 | 0.80, 0.91, 0.75 |

Five aggregators and four members as processes, with the build before the fix. Each aggregator was killed and restarted on its disk, one after the other:

| log | load during the restart | until ready, s |
|---|---|---|
| 10 MB, from 1,500 queries/s | the same | 3.0, 4.2, 3.0, 3.5, 2.4 |
| 50 MB and 950,000 queries, from 6,000 queries/s | none | 1.8, 1.8, 1.7, 1.9, 1.8 |

With the fix, and more queries than the machine could serve, logs of 19 to 20 MB needed 7.8, 5.1, 6.8 and 8.6 s, and an empty disk 19 s. The nodes read only 4 to 8% more than their logs, so the time is elsewhere.
Its sources [read their pages at a low priority](recovery-pages-wait-for-cores.md).

After 99 s at 6,000 queries/s, two logs differed in at most 3 seconds, and 141 of 555,438 values. So the copying is small with an intact disk.

## What still grows with the log

The opening verifies and indexes every record. Without takeovers, a tenth of an hour at the peak rate took 0.52 s, and 0.63 s from a cold page cache, in a quieter minute: 5 to 6 s for the hour, by extrapolation.
A run with the whole hour did not end in the time that the cores were reserved for.

| option | why not |
|---|---|
| an index file for each segment | The marker's digest would no longer show that the records are readable, so a damaged disk would count as intact. |
| no copying with an intact marker | A snapshot of a whole machine has an intact marker, and lacks later votes. |

`known_issue_restart_reads_a_bounded_part_of_the_log` counts the bytes, and is expected to fail. An empty disk still copies one second at a time, for about [3 minutes](../design/aggregator-recovery.md#serving-a-recovery-at-peak-load) at the peak rate.
