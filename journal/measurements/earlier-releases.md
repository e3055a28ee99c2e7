# The figures of releases 0.3.0 to 0.5.0, and of an early 0.6.0

This was the performance page until 0.6.0 was measured.

## Method

Every figure comes from [`nilhaven bench`](../../docs/workloads.md) on a release build with default settings: TLS between nodes, disk syncs, the threshold
OPRF and standby answers are on, and every answer is checked. No run had a violation, except one of 0.4.0 below; late answers, which break P1, are counted apart. A *verdict fraction* counts verdicts within 200 ms, and
*recall* the fraction of the true flags that verdicts hold. A cell lists each run.

All machines are virtual, and other tenants share their hosts. The cores that they took are given as *stolen*. Noise decides the third digit
of a verdict fraction, so compare only runs that alternated.

## Since 0.5.0

A commit shortly before 71a3bb7e alternated with release 0.5.0 on [one machine](#one-machine), with `steady.toml` for 6 s and seed 9103. Up to 1.6 cores were stolen in the release's first run, and at most 0.14 in the others.

| queries/s | | 0.5.0 | now |
|---|---|---|---|
| 12,000 | verdict fraction | 1.0, 1.0, 1.0 | 0.9992, 1.0, 0.9979 |
| | complete verdicts | 0.981, 0.980, 0.985 | 0.994, 0.996, 0.996 |
| | CPU per query, µs | 1,198, 1,148, 1,142 | 1,280, 1,312, 1,286 |
| 30,000 | verdict fraction | 0.981, 0.99999, 0.9999 | 0.99997, 0.9927, 0.9986 |
| | complete verdicts | 0.83, 0.93, 0.92 | 0.95, 0.96, 0.93 |
| 38,000 | verdict fraction | 0.974, 0.988, 1.0 | 0.9999, 0.9952, 0.9988 |
| 46,000 | verdict fraction | 0.75, 0.89, 0.95 | 0.80, 0.72, 0.71 |

In the same runs, `400-members.toml` at 2,000/s got verdict fractions of 0.946 and 0.78, and 0 with 7.7 stolen cores. On separate machines it got 0.97 in one run.
The [journal](../measurements/limits-on-separate-machines.md) has the runs on separate machines, which show no gain for 40 members.

## Release 0.5.0

Commit 74c1a66 alternated with release 0.4.0 on [one machine](#one-machine). `faults.toml` had the seeds 91 to 93. The other sections measure earlier commits.

| | | 0.4.0 | 0.5.0 |
|---|---|---|---|
| `peak.toml` | stolen cores | 7.16, 0.07, 0.01 | 0.03, 0.01, 0.02 |
| | verdict fraction | 0.924, 1.0, 1.0 | 1.0, 1.0, 1.0 |
| | complete verdicts | 0.804, 0.996, 0.996 | 0.993, 0.994, 0.995 |
| | p50, ms | 146, 130, 129 | 131, 131, 130 |
| | CPU per query, µs | 1,057, 984, 904 | 1,048, 1,031, 1,045 |
| `faults.toml` | stolen cores | 1.84, 0.02, 0.01 | 0.51, 0.02, 0.02 |
| | verdict fraction | 0.9824, 0.9977, 0.9994 | 0.9961, 0.9991, 0.9991 |
| | complete verdicts | 0.883, 0.965, 0.964 | 0.957, 0.965, 0.949 |
| | late at a running node | 7,463, 156, 12 | 103, 38, 16 |
| | CPU per query, µs | 1,167, 1,114, 1,082 | 1,225, 1,137, 1,202 |
| | query IDs with two chosen values | 0, 1, 0 | 0, 0, 0 |

## Separate machines

Five 8-core aggregator machines and thirty 4-core member machines serve 40 members, with round trips of 10 to 40 ms and a small history.
Six more machines generate the load. A run takes 10 s. The runs of commit abd3ae9 alternated with those of release 0.3.0. During the first three of each rate, other tenants
took about one core of one aggregator, and a third of a core of another.

| queries/s | verdict fraction | recall | p50, ms | target | 0.3.0's verdict fraction |
|---|---|---|---|---|---|
| 17,000 | 0.99905, 0.99974, 0.99989 | 0.9971, 0.9991, 0.9995 | 132 to 144 | 0.9999 | 0.957, 0.9974, 0.9970 |
| 45,000 | 0.975, 0.9979, 0.9986 | 0.993, 0.997, 0.998 | 143 to 156 | 0.999 | 0.890, 0.848, 0.9940 |
| 75,000 | 0.969 | 0.987 | 156 | 0.999 | |

The other situations had one run each, unless several are listed.

| situation | queries/s | result | recall | target |
|---|---|---|---|---|
| 0.1% packet loss | 17,000 | 0.9993 | 0.999 | 0.9999 |
| an aggregator is partitioned, loses power and restarts, in 24 s | 17,000 | 950 queries lost, 813 of them in one second | 0.997 | under 100 |
| the same twice in 44 s, on machines that had held 2 billion identifiers | 17,000 | 0.981; about 430 lost to the second failure | 0.996 | under 100 |
| an MTU of 1,500 bytes instead of 60,000, 12 s | 3,000 | 0.99978, 0.99983, 0.9945 | 1.0, 1.0, 0.997 | 0.9999 |
| overload | 150,000 | 79,000 verdicts/s, 0.8% late | 0.958 | under 0.1% late |
| three committees, on 15 aggregator machines | 100,000 | 0.900 | 0.984 | |
| | 150,000 | 0.609; with 0.3.0's load generator, 0.806 | 0.911; 0.945 | 0.999 |
| 2 billion identifiers, the largest member down, 21 s | 17,000 | 0.9969 | 0.998 | 0.9999 |

- **These hosts stop a machine's network for 30 to 90 ms at times,** even while no node runs, and every 5.2 s once it has used a few GB of memory. That
  causes [most lost queries](../measurements/slowest-answers.md). A verdict fraction of 0.9999 needs machines whose network does not stop for over about 30 ms.
- With three committees, the load generator sent one query in 1,000 over 140 ms late, so those runs do not show the committees' limit.

This commit was not measured with 200 members.

## One machine

One machine with 32 AMD EPYC cores, **without AVX-512 IFMA**, runs all 125 nodes and the load generator. The history has 1 million
identifiers. CPU time is that of all node processes. The runs of commit e491180 alternated with those of release 0.3.0, and at most 0.1 cores were stolen.

| workload | verdict fraction | recall | p50, ms | CPU per query, µs | 0.3.0: verdict fraction | 0.3.0: CPU |
|---|---|---|---|---|---|---|
| `peak.toml`, 20 s | 1.0, 1.0, 1.0 | 0.9995 to 0.9998 | 128 | 819 to 869 | 1.0, 0.9993, 1.0 | 879 to 950 |
| `steady.toml` at 30,000/s, 8 s | 1.0, 1.0, 1.0 | 0.9985 to 0.9989 | 138 to 139 | 557 to 570 | 0.971, 0.9999, 1.0 | 636 to 663 |
| at 40,000/s | 0.9953, 0.99998, 1.0 | 0.995 to 0.997 | 146 to 147 | 487 to 496 | 0.9989, 0.9961, 0.9909 | 556 to 562 |
| at 45,000/s | 0.9857, 0.9930, 0.9970 | 0.980 to 0.992 | 150 to 153 | 471 to 486 | 0.9863, 0.9813, 0.9831 | 511 to 525 |
| at 50,000/s | 0.9895, 0.9816, 0.956 | 0.961 to 0.988 | 155 to 161 | 466 to 476 | | |
| `short-pauses.toml`, 20 s | 0.9978, 0.9985, 0.9987 | 0.996 to 0.997 | 139 | 796 to 821 | | |
| `wide.toml`, 8 s | 0.829, 0.877, 0.875 | 0.62 to 0.63 | 188 to 189 | 1,439 to 1,475 | | |
| `overload-from-start.toml` at 90,000/s, 8 s | 0.450, 0.472, 0.465 | 0.90 to 0.92 | | 251 to 254 | | |
| `faults.toml` | 0.9995 | 0.997 | 145 | 1,067 | | |
| `maintenance.toml` | 0.9997 | 0.995 | 138 | 1,023 | | |
| `gateway.toml` at 25,000/s, 8 s | 1.0 | 0.999 | 143 | 406 | | |
| at 200,000/s | 0.130 | 0.78 | | | | |

The runs of the later commit 240a7e4 alternated with those of the [first baseline](../measurements/baseline.md), b82d1f6, in `steady.toml` for 8 s:

| commit | queries/s | verdict fraction | recall | p50, ms | CPU per query, µs |
|---|---|---|---|---|---|
| b82d1f6 | 9,000 | 0.99999, 1.0, 1.0 | 0.90 to 0.92 | 123 to 128 | 2,514 to 2,555 |
| | 12,000 | 0.971, 0.986, 0.957 | 0.92 | 149 to 154 | 2,000 to 2,012 |
| 240a7e4 | 12,000 | 1.0, 1.0, 1.0 | 0.9995 to 0.9998 | 131 to 132 | 982 to 1,031 |
| | 35,000 | 0.9984, 1.0, 0.999996 | 0.995 to 0.996 | 142 to 145 | 529 to 544 |
| | 40,000 | 0.99996, 0.9981, 0.9998 | 0.996 to 0.997 | 146 to 148 | 494 to 496 |

- **The highest rate that gave 99.9% in all three runs is 30,000 queries/s.** At 40,000/s, four of six runs did, and none of 0.3.0's three.
  The target is 60,000. From 30,000 to 45,000/s, a query takes 7 to 14% less CPU time than in 0.3.0.
- At the peak, p99.9 is 175 ms, and 99.6 to 99.7% of verdicts hold all 40 members while two are down. At 30,000/s, 97.7 to 98.7% do, and at 40,000/s 91 to 93%.
- Under overload, 40,000 to 42,000 queries/s get a verdict, about half of them incomplete, and 0.6 to 0.9% of answers are late.
  One overloaded gateway gives 26,000 verdicts/s, and no late answer.
- In `faults.toml`, 704 queries were lost. The target is a verdict fraction of 0.9999, and no late answer at a running node.
- Round trips of 30 to 60 ms, as in `wide.toml`, do not fit in 200 ms: seven hops leave no time to wait for far members.
- At 30,000/s, the batched plaintext [peer](../measurements/peers.md) takes 252 to 268 µs per query, with a p50 of 108 to 114 ms and verdict fractions
  of 0.9998, 0.99995 and 0.99998. Nilhaven takes 2.2 times that CPU time.

[Import](../../docs/import.md#speed) has its own rate. Not measured: the [profile-guided build](../../docs/sizing.md#optimized-build), a processor with IFMA, the gateway's
highest rate, and the other peers. The [journal](../measurements/scarce-cores.md#runs-of-e491180-and-240a7e4) has every run.
