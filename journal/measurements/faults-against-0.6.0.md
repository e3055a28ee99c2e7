# `faults.toml` against release 0.6.0

Release builds of 68792675 and 0.6.0 (974f3208) alternated, 0.6.0 first, on 32 EPYC cores without IFMA, under Linux 6.18 with permission to lower the niceness.
The independent tester of the query path, a model, ran each build's own `bench` with the seeds 5300, 5301 and 5302. A run has 1.54 million queries.

```sh
cargo build --release --locked -p nilhaven --bin nilhaven
target/release/nilhaven bench --workload workloads/faults.toml --set seed=5300 --json r.json
```

| | 0.6.0 | 68792675 |
|---|---|---|
| verdicts | .9972, .9989, .9986 | .9956, .9980, .9986 |
| complete | .921, .969, .959 | .990, .993, .993 |
| late at a running node | 1,301; 8; 95 | 1,142; 6; 0 |
| CPU, µs | 1,235; 1,165; 1,152 | 1,477; 1,466; 1,452 |
| violations | 0, 0, 0 | 0, 0, 0 |
| stolen cores | 0.54, 0.03, 0.01 | 0.10, 0.02, 0.01 |
| p50, ms | 152, 146, 147 | 140, 134, 135 |
| recall | .9940, .9980, .9979 | .9992, .9995, .9991 |
| idle cores | 14.3, 15.4, 15.6 | 11.1, 11.3, 11.5 |
| p99 of a report's acknowledgement, ms | 1,344; 1,330; 1,330 | 1,327; 1,347; 1,327 |
| lost queries | 4,339; 1,682; 2,132 | 6,765; 3,035; 2,100 |
| of them, `quorum_unreachable` | 3,536; 1,609; 2,013 | 6,273; 2,807; 2,056 |
| of them, `overloaded` | 22, 0, 0 | 192, 166, 34 |
| lost within 5 s of the member nodes' two restarts | 1,182; 0; 486 | 130, 231, 109 |
| lost within 5 s of the return of two aggregators | 92, 15, 939 | 1,420; 177; 31 |

**The new build lost 1.6 and 1.8 times as many queries with two seeds, and as many with the third.** The ranges overlap, so three runs show neither a regression nor its absence.
Both builds miss the target of .9999. Only the new one reaches .99 complete, and it takes 20 to 26% more CPU time. The large losses after restarts of member nodes did not recur.

Both first runs had stolen CPU time. With 0.6.0, 1,977 queries were lost in seconds 51 to 53, with 4 to 8 stolen cores. With the new build, 3,339 were lost in seconds 6 and 7, with 1 to 3, and those held 1,133 of its late answers.

### Time from a start to `/readyz`

After each run, one node of 3 members with 3 nodes each and 3 aggregators was killed and started 0.2 s later, without queries. *Busy* is 64 `yes` processes on the 32 cores. Semicolons separate the runs.

| ms | 0.6.0 | 68792675 |
|---|---|---|
| member node, idle | 144, 156; 171, 146; 923, 158 | 1072, 902; 202, 223; 202, 175 |
| member node, busy | 197, 203, 195; 188, 203, 192; 193, 205, 199 | 347, 1152, 357; 1160, 316, 1444; 460, 358, 270 |
| aggregator, idle | 1617, 1626; 1604, 1625; 1631, 1719 | 1614, 1652; 1628, 1621; 1619, 1623 |
| aggregator, busy | 1634, 1641, 1619; 1643, 1631, 1648; 1626, 1652, 1668 | 1766, 1725, 1737; 1838, 1808, 1787; 1805, 1766, 1751 |

On busy cores the median start takes 0.16 s longer for a member node and 0.13 s for an aggregator. Three of nine member starts took 1.2 to 1.4 s, and none with 0.6.0.
Both builds have starts of about 1 s on idle cores too, and the builds differ in more than `SCHED_IDLE`, so the cause of those three is not shown.

## Leads

- Single seconds lose 350 to 900 queries without stolen time, in both builds, and some without a fault. They are 56 and 87% of the new build's losses in its two quiet runs.
- A node already serves while threads that it started earlier still have `SCHED_IDLE`, for up to 1.2 s.
- `RateHistory` may take an outage with retries for an overload, and `RecoveryProbe` may repeat its collapses near the capacity.

## Earlier runs

Commit 9c2e3bf9 alternated with 0.6.0 on the same kind of machine.

| | 9c2e3bf9 | 0.6.0 |
|---|---|---|
| `faults.toml`, seeds 5300 to 5302: verdicts | .9960, .9927, .9956 | .9966, .9981, .9980 |
| late at a running node | 204; 1,430; 1,380 | 528; 12; 41 |
| overload, seeds 5500 to 5502: thousand verdicts/s | 29.8, 30.6, 32.9 | 32.0, 33.0, 40.9 |
| complete | .85, .79, .88 | .30, .20, .31 |
