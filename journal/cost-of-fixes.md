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
That fits the [contention for one machine's cores and disk](member-restarts.md), but does not explain the difference from 0.4.0.
