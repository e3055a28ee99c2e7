# Release 0.7.0 against 0.6.0

Release builds alternated on virtual machines with 32 EPYC cores, with a new machine for each comparison. A cell lists the runs with three seeds, to which nothing was tuned. No run had a violation.
The [manual](../../docs/performance.md#one-machine) quotes the latest comparisons, which come first here. The release did worse than 0.6.0 on [a disturbed host](#a-disturbed-host).

## Faults and the peak

Commit 9cb0661c alternated with 0.6.0 (974f3208), which ran first, with the seeds 7300 to 7302. The cores lack IFMA. A run of `faults.toml` has 1.54 million queries.
To save time, `peak.toml` was shortened from 60 s and 20 million identifiers, to about 615,000 queries. The later fix f322d12f was not measured.

```sh
target/release/nilhaven bench --set seed=7300 --workload workloads/faults.toml --json faults.json
target/release/nilhaven bench --set seed=7300 --workload workloads/peak.toml --set history.identifiers=1000000 --set duration_s=45 --json peak.json
```

| | `faults.toml`: 9cb0661c | 0.6.0 | `peak.toml`: 9cb0661c | 0.6.0 |
|---|---|---|---|---|
| verdicts | .99881, .99901, .99917 | .99826, .99892, .99933 | .99978, 1, 1 | .999998, 1, 1 |
| lost queries | 1,833; 1,518; 1,274 | 2,690; 1,663; 1,039 | 135, 0, 0 | 1, 0, 0 |
| of them, `quorum_unreachable` | 1,750; 1,392; 1,219 | 2,659; 1,635; 1,015 | 134, 0, 0 | 0, 0, 0 |
| of them, `overloaded` | 0, 92, 33 | 0, 0, 0 | 0, 0, 0 | 0, 0, 0 |
| complete | .9957, .9969, .9974 | .9523, .9814, .9838 | .9997, .9996, .9998 | .9961, .9971, .9988 |
| recall | .9995, .9995, .9996 | .9977, .9987, .9990 | 1, 1, 1 | .9997, .9998, .9999 |
| p50, ms | 132.4, 134.5, 132.4 | 144.9, 143.3, 142.9 | 124.5, 126.9, 126.2 | 134.7, 135.5, 133.8 |
| late answers | 83, 48, 25 | 62, 30, 32 | 1, 0, 0 | 1, 0, 0 |
| of them, at a running node | 69, 30, 3 | 49, 9, 9 | 1, 0, 0 | 1, 0, 0 |
| CPU, µs | 1421, 1395, 1378 | 1187, 1088, 1113 | 1197, 1201, 1191 | 974, 940, 926 |
| p99 of a report's acknowledgement, ms | 1348, 1334, 1323 | 1338, 1313, 1322 | 1325, 1313, 1307 | 1314, 1296, 1320 |
| unacknowledged reports | 0, 0, 0 | 0, 0, 0 | 0, 0, 0 | 0, 0, 0 |
| stolen cores | 0.02, 0.02, 0.01 | 0.09, 0.01, 0.01 | 0.01, 0.01, 0.01 | 0.02, 0.01, 0.01 |

**Under faults, both builds lose about 0.1% of the queries, ten times the target.** The ranges overlap, and the [earlier comparison](faults-against-0.6.0.md), in which the new code lost more, did not repeat.
More verdicts are complete in every pair, at 20 to 29% more CPU time. One run of `peak.toml` lost 135 queries in four separate seconds without stolen time, which 0.6.0 did not; the cause is unknown.

Single seconds without stolen time still hold much of the new build's losses under faults: 769 and 754 queries in seconds 57 and 87 of the first run, 626 in second 35 of the second, and 1,001 in second 87 of the third.
Seconds 57 and 87 follow the end of an aggregator's pause and an aggregator's kill by about 2 s, and neither is among the ten worst seconds of any run of 0.6.0. That release lost 955 queries in second 26 of its second run, also without stolen time. These were not investigated.

## Rates and lost CPU time

Commit aa747400 alternated with 0.6.0 (974f3208), which ran first, with the seeds 7200 to 7202. The cores lack IFMA.

```sh
scripts/measure_noise.py target/release/nilhaven --duration-s 6 --seed 7200 peak slow-uplinks slow-aggregators slow-nodes high overload
scripts/measure_noise.py target/release/nilhaven --duration-s 6 --seed 7200 high --set queries.rate=38000
```

| queries/s | build | verdicts | complete | p50, ms | late answers | CPU, µs | stolen cores |
|---|---|---|---|---|---|---|---|
| 17,000 | aa747400 | 1, 1, 1 | .9989, .9994, .9996 | 131, 130, 131 | 0, 0, 0 | 1024, 1062, 1012 | 0, 0, 0 |
| | 0.6.0 | 1, 1, 1 | .9878, .9927, .9843 | 143, 139, 142 | 0, 0, 0 | 875, 838, 823 | 0.1, 0, 0 |
| 17,000; two uplink nodes lose 55% | aa747400 | .99998, .99998, 1 | .9987, .9992, .9996 | 133, 130, 132 | 2, 2, 0 | 1047, 1053, 1026 | 0, 0, 0 |
| | 0.6.0 | .9927, .9980, .9937 | .910, .965, .939 | 149, 144, 146 | 249, 35, 108 | 908, 862, 862 | 0.2, 0, 0 |
| 12,000; each aggregator loses 25% | aa747400 | .973, .981, .981 | .716, .795, .698 | 164, 159, 164 | 0, 0, 0 | 1398, 1372, 1378 | 0, 0, 0 |
| | 0.6.0 | .920, .960, .938 | .549, .615, .565 | 169, 168, 168 | 5, 1, 4 | 1103, 1097, 1080 | 0, 0, 0 |
| 12,000; every node loses 15% | aa747400 | .986, .987, .978 | .624, .632, .576 | 165, 165, 166 | 190, 170, 235 | 1570, 1644, 1637 | 0, 0.1, 0.3 |
| | 0.6.0 | .971, .962, .954 | .396, .483, .399 | 171, 169, 171 | 726, 850, 931 | 1353, 1354, 1328 | 0, 0.1, 0 |
| 30,000 | aa747400 | 1, 1, 1 | .986, .998, .986 | 139, 136, 141 | 0, 0, 0 | 670, 684, 673 | 0, 0, 0 |
| | 0.6.0 | 1, 1, .99975 | .916, .860, .807 | 149, 153, 157 | 0, 0, 0 | 580, 594, 581 | 0, 0, 0 |
| 38,000 | aa747400 | .99943, .99981, .99998 | .978, .972, .954 | 145, 144, 147 | 0, 0, 0 | 585, 594, 594 | 0, 0, 0 |
| | 0.6.0 | .99977, .99729, .99841 | .816, .783, .670 | 160, 160, 165 | 41, 8, 38 | 516, 518, 516 | 0, 0, 0 |
| 70,000 | aa747400 | .516, .548, .512 | .753, .836, .755 | 136, 134, 133 | 373, 444, 461 | 334, 335, 335 | 0, 0, 0 |
| | 0.6.0 | .444, .542, .591 | .177, .271, .243 | 151, 158, 162 | 2490, 2500, 2238 | 325, 339, 342 | 1.0, 0.1, 0 |

**The new code gave more verdicts in 14 of 21 pairs, as many in five, and fewer in two:** the first at 38,000/s and the third overload. More of its verdicts were complete in every pair, and below the overload it took 13 to 28% more CPU time.
In the overload it gave 36,200, 38,400 and 35,900 verdicts/s, and 0.6.0 gave 31,200, 38,000 and 41,400. No rate between 38,000 and 70,000/s was run.

## A disturbed host

The first comparison, of 3a15eb02 with 0.6.0 and with the seeds 7100 to 7102, was far worse for both than any earlier one. From the second run on, the load generator itself lagged by thousands of queries, although at most 0.7 cores were
stolen. The cause is unknown; the host's other tenants are the likely one.

| queries/s | 3a15eb02: verdicts | complete | CPU, µs | 0.6.0: verdicts | complete | CPU, µs |
|---|---|---|---|---|---|---|
| 17,000 | .9955, .879, .943 | .99, .90, .91 | 1100, 1214, 1201 | .99999, .9958, .922 | .97, .90, .80 | 904, 985, 1000 |
| 30,000 | .9969, .650, .693 | .98, .65, .76 | 722, 752, 775 | .9997, .865, .852 | .68, .54, .58 | 637, 715, 737 |
| 38,000 | .959, .544, .522 | .84, .62, .84 | 611, 606, 603 | .991, .754, .841 | .68, .35, .47 | 552, 613, 609 |
| 70,000 | .24, .21, .23 | .65, .69, .62 | | .49, .28, .21 | .21, .22, .17 | |
| 12,000; every node loses 15% | .645, .882, .733 | .32, .44, .39 | 1779, 1774, 1809 | .910, .700, .400 | .24, .24, .16 | 1416, 1576, 1590 |

Stolen cores were 0 to 0.3 for 3a15eb02, and 0 to 1.5 for 0.6.0.

**On this host, the new code gave fewer verdicts than 0.6.0 in 11 of 15 pairs, and in all six at 30,000 and 38,000 queries/s.** More of its verdicts were complete in every pair. Most of its losses at those rates were refusals as `overloaded`.

## Is it the later admission rules?

To find out, ffd3193b alternated with 47ce9564, which precedes those rules, on another machine and with the same seeds.

| queries/s | ffd3193b: verdicts | complete | 47ce9564: verdicts | complete |
|---|---|---|---|---|
| 30,000 | 1, 1, .9995 | .986, .992, .991 | .949, 1, 1 | .83, .996, .997 |
| 38,000 | .9994, .99996, .9997 | .93, .97, .99 | .868, .99995, .9925 | .64, .95, .99 |
| 70,000 | .57, .51, .53 | .72, .75, .84 | .30, .56, .55 | .42, .81, .73 |
| 70,000: late answers of 420,000 | 1,404; 913; 685 | | 2,019; 196; 615 | |
| 12,000; every node loses 15% | .980, .985, .990 | .56, .62, .65 | .911, .989, .987 | .50, .67, .68 |

The first run of 47ce9564 had 0.6 to 1.8 stolen cores, and all others at most 0.2. On a quiet machine the later rules cost nothing clear, apart from perhaps more late answers in the overload.
That does not show how they behave on a disturbed one.

## Before those rules

The manual had these figures of 47ce9564, with the seeds 5400 to 5402. At most 0.2 cores were stolen. A query took 1,040 µs of CPU time at 17,000/s and 700 at 30,000/s, and 0.06 to 0.13% of the answers in the overload were late.

| queries/s | 47ce9564: verdicts | complete | p50, ms | 0.6.0: verdicts | complete | p50, ms |
|---|---|---|---|---|---|---|
| 17,000 | 1, 1, .99998 | .997, .996, .9996 | 134, 139, 130 | 1, 1, .9995 | .984, .988, .994 | 144, 147, 138 |
| 17,000; two uplink nodes lose 55% | .9996, .9998, .9999 | .999, .999, .998 | 134, 140, 130 | .998, .996, .998 | .94, .93, .95 | 150, 153, 144 |
| 12,000; each aggregator loses 25% | .975, .964, .986 | .69, .63, .80 | 164, 169, 158 | .965, .955, .984 | .56, .50, .63 | 169, 172, 167 |
| 12,000; every node loses 15% | .967, .984, .989 | .54, .56, .70 | 167, 167, 162 | .939, .935, .967 | .33, .34, .44 | 172, 173, 169 |
| 30,000 | 1, .9997, 1 | .994, .973, .992 | 142, 148, 139 | .9995, .9983, .9999 | .85, .86, .77 | 156, 159, 156 |
| 38,000 | .995, .987, .996 | .91, .97, .94 | 152, 152, 146 | .9998, .9996, .9993 | .72, .72, .64 | 165, 167, 167 |
| 70,000, an overload | .54, .50, .56 | .65, .78, .79 | | .55, .58, .60 | .24, .20, .20 | |
