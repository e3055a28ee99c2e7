# What the fixes of 0.5.0 cost at the peak

`nilhaven bench --workload workloads/peak.toml`, release builds, on one otherwise idle machine with 32 AMD EPYC cores. Release 0.4.0 (c5ff444) and the fixes
as of the commit "Record two fixes that failed the simulator's load tests" ran alternately, three times each, at 13,254 queries/s.

| | 0.4.0 | with the fixes |
|---|---|---|
| verdicts in time | 1, 1, 1 | 1, 1, 1 |
| late, refused, violations | 0 | 0 |
| complete verdicts | 0.9951, 0.9959, 0.9956 | 0.9960, 0.9940, 0.9963 |
| p50, ms | 130.4, 130.1, 130.2 | 130.7, 131.0, 130.4 |
| CPU per query, µs | 983, 990, 983 | 1,007, 1,013, 991 |
| p99 of a report's acknowledgement, ms | 1,280, 1,282, 1,281 | 1,279, 1,285, 1,282 |

The peak holds, with about 2% more CPU.

`faults.toml` ran likewise, against the commit "Start release 0.5.0". Other tenants took CPU time during the first pair.

| | 0.4.0 | with the fixes |
|---|---|---|
| verdicts in time | failed with 2 violations, 0.99946, 0.99900 | 0.99479, 0.99752, 0.99962 |
| late at a running node | not printed, 4, 0 | 654, 43, 8 |
| complete verdicts | not printed, 0.9608, 0.9542 | 0.9235, 0.9541, 0.9592 |

The fixes had no violation. They had more late answers in both quiet pairs and more refusals in one, so a regression under faults is not ruled out.

It ran again with the seeds 71 to 73, against the commit "Keep an overloaded node in the Python client's rotation". Other tenants took CPU time during the first run of 0.4.0.

| | 0.4.0 | with the fixes |
|---|---|---|
| violations | 3, 0, 0 | 0, 0, 0 |
| verdicts in time | 0.99310, 0.99945, 0.99888 | 0.99765, 0.99821, 0.99831 |
| provisional refusals | 10,494, 806, 1,703 | 3,563, 2,724, 2,447 |
| late at a running node | 510, 17, 29 | 47, 42, 178 |
| complete verdicts | 0.9254, 0.9658, 0.9649 | 0.9397, 0.9599, 0.9531 |
| CPU per query, µs | 1,152, 1,103, 1,132 | 1,196, 1,188, 1,190 |

In both quiet pairs, the fixes take 5 to 8% more CPU, and have more refusals and late answers. All of their late answers fall in the seconds 39, 40, 104 and 105,
in which ten member nodes start at once. The tool counts a node as running from its spawn. Whether those answers were late at the starting nodes or at others is not known.

A starting node was not late on a small cluster: 6 members of 3 nodes, with 20,000 and with 600,000 reports at one of them, and two clients at each of its nodes.
In 18 starts from intact, empty and old disks, the node refused connections for 0.2 to 1.1 s, and then gave every query a verdict within 67 ms, even before it was ready.
Its siblings and another member's node did too. Queries of the seconds 39 and 104 also precede the spawns at 40 and 105 s, so their nodes were not the starting ones.
That fits the [contention for one machine's cores and disk](../design/member-restarts.md), but does not explain the difference from 0.4.0.

## With token verification and authenticated sums

`peak.toml` ran against the first version of authenticated sums. Other tenants took 4 to 7 cores in two runs of each side; the quiet run comes first.

| | 0.4.0 | with the fixes |
|---|---|---|
| verdicts in time | 1, 0.99731, 0.99182 | 1.00000 (2 refusals), 0.99105, 0.99485 |
| violations | 0 | 0 |
| complete verdicts | 0.9963, 0.9626, 0.9292 | 0.9932, 0.8915, 0.9472 |
| p50, ms | 129.6, 139.5, 140.6 | 132.0, 145.1, 140.3 |
| CPU per query, µs | 902, 1,045, 1,135 | 1,103, 1,165, 1,153 |

`faults.toml` ran with the seeds 81 to 83 on a quiet host, against the commit "Let the rows decide between two headers, and repair the import of IDs". That is before the
changes of routing and the idle probes.

| | 0.4.0 | with the fixes |
|---|---|---|
| violations | 0 | 0 |
| verdicts in time | 0.99839, 0.99868, 0.99964 | 0.99874, 0.99811, 0.99685 |
| provisional refusals | 2,449, 2,007, 544 | 1,922, 2,861, 4,811 |
| late at a running node | 76, 61, 2 | 14, 89, 56 |
| complete verdicts | 0.9698, 0.9761, 0.9783 | 0.9600, 0.9664, 0.9583 |
| CPU per query, µs | 1,090, 1,055, 1,101 | 1,183, 1,189, 1,195 |

The fixes take 9 to 13% more CPU, and 1 to 2% more of the verdicts are incomplete in every pair. The cause of that is not known.

`peak.toml` then ran on a quiet host, with those changes, against the commit "Build both earlier releases at once for the tests".

| | 0.4.0 | with the fixes |
|---|---|---|
| late, violations | 0 | 0 |
| verdicts in time | 1, 1, 1 | 0.99998, 0.99999, 0.99998 |
| provisional refusals | 0, 0, 0 | 17, 8, 13 |
| complete verdicts | 0.9955, 0.9954, 0.9964 | 0.9944, 0.9955, 0.9943 |
| p50, ms | 130.7, 130.2, 129.9 | 131.1, 130.8, 131.2 |
| CPU per query, µs | 1,011, 993, 988 | 1,054, 1,059, 1,071 |

The peak holds with 4 to 8% more CPU. The few refusals are new, and their cause is not known.

## When the queries are lost

Both workloads ran again, three times each with their default seeds, against 06b6d97. Other tenants took 0.4 cores in the fixes' first run of `faults.toml`.

| | 0.4.0 | with the fixes |
|---|---|---|
| `peak.toml`: provisional refusals | 0, 0, 0 | 0, 124, 584 |
| `faults.toml`: `quorum_unreachable` | 2,185, 2,828, 1,973 | 9,665, 4,968, 3,679 |
| those around ten starts from empty disks | 16, 886, 851 | 2,151, 3,771, 2,757 |
| those around ten starts from old disks | 1,979, 1,482, 701 | 1,908, 438, 209 |
| complete verdicts | 0.9502, 0.9514, 0.9497 | 0.9155, 0.9369, 0.9395 |

Nearly all of the peak's refusals fall in one or two seconds, at different times, and at 15 to 38 members. Their cause is still not known.
Under faults, incomplete verdicts are about a quarter more frequent throughout a run.

These experiments ran development builds on a busy machine, and found no bug:

| hypothesis | experiment | result |
|---|---|---|
| A changed rule omits members. | `faults.toml` with 12 members at 300 queries/s, both builds at once | 0.9914 of the verdicts were complete with 0.4.0, and 0.9920 with the fixes. They had 9 and 22 refusals. |
| A start from an empty disk has become heavier. | the first 2 s of four such starts, under `strace` | They took 1.86 and 1.83 s of CPU time, and the cluster made 2,118 and 2,171 syncs. |
| Saving all nodes' openings at once delays the votes on the shared disk. | 120 synced replacements within 250 ms, beside a loop of `fdatasync` | Its longest sync was 6 to 9 ms, against 3 to 22 ms between the bursts. |

The higher CPU cost of a query may leave too little for ten starts on the same machine. That is not shown.

`peak.toml` then ran for 90 s, three times each against 1f6ebd0, beside a loop of `fdatasync` on the same disk. Both releases lost queries when other tenants took CPU time.

| | 0.4.0 | with the fixes |
|---|---|---|
| stolen cores | 0.90, 0.01, 0.13 | 0.02, 1.88, 0.35 |
| provisional refusals | 419, 0, 66 | 0, 1,545, 174 |

In 11 of the 12 seconds in which the fixes lost queries, 1.5 to 7 cores were stolen. None of their syncs took over 18 ms, so saving the openings did not stall the disk.
That does not explain the 124 and 584 refusals above, whose runs averaged under 0.05 stolen cores.

## The last comparison

Performance (`docs/performance.md` of commit 439aec3) has the runs of 74c1a66. The peak lost no query in any of the three. Under faults, the largest loss of each run is at the ten starts from empty disks.
