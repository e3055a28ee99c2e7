# Admission and routing against 0.7.0

The independent tester of these changes, a model, ran two comparisons with 0.7.0 (dc0b0a77). Every run is below. None had a violation or a node failure.

- *Main* is cf8345fa: the new routing, and the admission window without its lock-out.
- *Successor* is b9250daa, a branch commit: the new routing, and a controller that uses measured waits alone. That controller was withdrawn.

## Findings

- **The lock-out is gone.** 0.7.0 still refused as `overloaded` in the last 10 s of 5 of 6 runs of the two admission workloads. Main did so in none of 12, and the successor in none of 6.
- **wide.toml misses its target of .99, and more of its queries are late.** Main gave .17, .59 and .51 verdicts against .37, .39 and .37; its worst run had 1.5 stolen cores.
  It had 561 to 4,886 late queries against 26 to 315, fewer complete verdicts, and still 18,000 to 32,000 `overloaded` refusals with 7 to 8 idle cores.
  The successor removed nearly all of those refusals but gained no verdicts: its median was 196 ms, and 4 to 8% were late.
- **faults.toml has not improved on one shared disk.** Main gave .966, .9958 and .9950 against .979, .9954 and .9951; the target is .9999. It had more late queries in two of three pairs.
- **The other workloads show no clear change.** At 38,000/s and 80,000/s, the runs with the fewest stolen cores were the best, whichever the build. At 17,000/s the successor had one run of .99868.

## Method

Each comparison had a fresh virtual machine that ran nothing else: 32 AMD EPYC cores without AVX-512 IFMA, 128 GiB, and one ext4 disk for all nodes. Its host had other tenants.
The builds alternated three times, 0.7.0 first, each with its own `nilhaven bench`. A pair shares a seed that nobody had tuned to. The default hop trace was on in main and the successor; 0.7.0 has none.

```sh
nilhaven bench --workload workloads/wide.toml --set seed=9100 --set history.identifiers=1000000 \
    --set 'events=[]' --set warmup_s=3 --set duration_s=8 --json wide.json
```

quiet.toml had the same options. steady.toml had them with `duration_s=6` and `--rates 17000,38000,80000`, so its rates share processes. faults.toml ran its full 120 s with 1 million identifiers.
stragglers.toml and slow-by-design.toml ran for 30 s with their own small histories, from the drafts of the files in `workloads/`.
A dash marks a run of under 10 s. CPU time is per query, refusals included, and so is the latency.

## The successor

Both builds used the release profile. quiet, stragglers and slow-by-design ran at the same time, with over 21 cores idle.

| workload | seed | build | verdicts | complete | p50 ms | p99 ms | late | `overloaded` | in the last 10 s | all refusals | CPU µs | stolen cores |
|---|---|---|---|---|---|---|---|---|---|---|---|---|
| wide | 9100 | 0.7.0 | .24618 | .089 | 2.3 | 197 | 41 | 56088 | - | 72597 | 1765 | 0.28 |
| wide | 9100 | successor | .37195 | .014 | 196.0 | 209 | 4100 | 364 | - | 59385 | 1863 | 0.10 |
| wide | 9101 | 0.7.0 | .18533 | .017 | 3.2 | 199 | 593 | 59052 | - | 78175 | 1666 | 2.13 |
| wide | 9101 | successor | .16052 | .017 | 196.3 | 217 | 8064 | 699 | - | 79531 | 1798 | 1.86 |
| wide | 9102 | 0.7.0 | .37494 | .214 | 3.5 | 197 | 22 | 49967 | - | 60198 | 1712 | 0.76 |
| wide | 9102 | successor | .33988 | .018 | 196.0 | 206 | 4150 | 0 | - | 62714 | 1866 | 1.00 |
| 17,000/s | 9100 | 0.7.0 | 1 | .999 | 137.5 | 175 | 0 | 0 | - | 0 | 1090 | 0.78 |
| 17,000/s | 9100 | successor | .99996 | .995 | 137.0 | 174 | 0 | 0 | - | 4 | 1063 | 0.09 |
| 17,000/s | 9101 | 0.7.0 | .99969 | .970 | 141.9 | 178 | 21 | 0 | - | 17 | 1159 | 2.31 |
| 17,000/s | 9101 | successor | .99868 | .994 | 139.5 | 181 | 0 | 0 | - | 135 | 1130 | 0.64 |
| 17,000/s | 9102 | 0.7.0 | 1 | .996 | 135.7 | 180 | 0 | 0 | - | 0 | 1076 | 0.28 |
| 17,000/s | 9102 | successor | 1 | .997 | 137.3 | 176 | 0 | 0 | - | 0 | 1131 | 1.38 |
| 38,000/s | 9100 | 0.7.0 | .67923 | .467 | 167.7 | 209 | 5524 | 33924 | - | 70273 | 595 | 2.99 |
| 38,000/s | 9100 | successor | .86910 | .686 | 161.2 | 194 | 427 | 24931 | - | 29543 | 609 | 1.58 |
| 38,000/s | 9101 | 0.7.0 | .82485 | .631 | 163.4 | 199 | 1916 | 21355 | - | 39080 | 605 | 1.92 |
| 38,000/s | 9101 | successor | .94559 | .918 | 153.0 | 183 | 115 | 12019 | - | 12351 | 608 | 0.14 |
| 38,000/s | 9102 | 0.7.0 | .93435 | .936 | 148.4 | 181 | 0 | 14909 | - | 14991 | 606 | 0.56 |
| 38,000/s | 9102 | successor | .86601 | .627 | 164.9 | 201 | 2548 | 18183 | - | 28957 | 603 | 1.64 |
| 80,000/s | 9100 | 0.7.0 | .31353 | .557 | 6.5 | 190 | 1264 | 319882 | - | 328392 | 279 | 1.14 |
| 80,000/s | 9100 | successor | .31983 | .530 | 4.7 | 190 | 460 | 317981 | - | 325965 | 288 | 0.42 |
| 80,000/s | 9101 | 0.7.0 | .44570 | .821 | 8.4 | 183 | 182 | 264169 | - | 265346 | 286 | 0.03 |
| 80,000/s | 9101 | successor | .33622 | .521 | 6.2 | 196 | 3153 | 303800 | - | 315842 | 287 | 0.41 |
| 80,000/s | 9102 | 0.7.0 | .33976 | .566 | 7.4 | 191 | 1304 | 304423 | - | 315750 | 288 | 0.43 |
| 80,000/s | 9102 | successor | .39965 | .573 | 7.9 | 194 | 2148 | 274059 | - | 286761 | 294 | 0.03 |
| quiet | 9100 | 0.7.0 | 1 | 1 | 123.8 | 166 | 0 | 0 | - | 0 | 56361 | 0.01 |
| quiet | 9100 | successor | 1 | .991 | 125.4 | 168 | 0 | 0 | - | 0 | 64032 | 0.05 |
| quiet | 9101 | 0.7.0 | 1 | .997 | 123.0 | 166 | 0 | 0 | - | 0 | 66977 | 0.02 |
| quiet | 9101 | successor | 1 | 1 | 122.1 | 166 | 0 | 0 | - | 0 | 68059 | 0.04 |
| quiet | 9102 | 0.7.0 | 1 | 1 | 122.9 | 167 | 0 | 0 | - | 0 | 59832 | 0.01 |
| quiet | 9102 | successor | 1 | .985 | 122.8 | 168 | 0 | 0 | - | 0 | 63950 | 0.01 |
| stragglers | 9100 | 0.7.0 | .62203 | .005 | 166.6 | 195 | 0 | 11661 | 4316 | 14916 | 2181 | 0.01 |
| stragglers | 9100 | successor | .85343 | .005 | 170.9 | 195 | 2 | 0 | 0 | 5783 | 2499 | 0.14 |
| stragglers | 9101 | 0.7.0 | .88118 | .072 | 179.7 | 191 | 0 | 2872 | 0 | 4617 | 2324 | 0.02 |
| stragglers | 9101 | successor | .91953 | .071 | 180.3 | 192 | 0 | 0 | 0 | 3127 | 2601 | 0.06 |
| stragglers | 9102 | 0.7.0 | .17471 | .037 | 2.0 | 189 | 0 | 30908 | 12353 | 32480 | 1731 | 0.01 |
| stragglers | 9102 | successor | .92349 | .120 | 179.7 | 192 | 0 | 0 | 0 | 3011 | 2519 | 0.01 |
| slow-by-design | 9100 | 0.7.0 | .17556 | .915 | 1.7 | 186 | 0 | 40337 | 16551 | 43233 | 1919 | 0.01 |
| slow-by-design | 9100 | successor | .99815 | .892 | 185.1 | 191 | 3 | 0 | 0 | 95 | 3064 | 0.13 |
| slow-by-design | 9101 | 0.7.0 | .17842 | .907 | 1.7 | 186 | 0 | 38912 | 16476 | 42662 | 1969 | 0.02 |
| slow-by-design | 9101 | successor | .99563 | .961 | 184.2 | 189 | 0 | 0 | 0 | 227 | 3062 | 0.07 |
| slow-by-design | 9102 | 0.7.0 | .13910 | .780 | 1.6 | 185 | 0 | 42690 | 18531 | 45120 | 1508 | 0.01 |
| slow-by-design | 9102 | successor | 1 | .982 | 184.0 | 188 | 0 | 0 | 0 | 0 | 2923 | 0.01 |

## Main

To save build time, both builds had 16 codegen units and no debug information, which costs [about 3% of CPU](build-settings.md). So these are no headline figures.
Four admission runs shared the machine at a time, with 13 to 15 cores idle, so their `complete` does not compare with the table above. The other workloads ran alone.

| workload | seed | build | verdicts | complete | p50 ms | p99 ms | late | `overloaded` | in the last 10 s | all refusals | CPU µs | stolen cores |
|---|---|---|---|---|---|---|---|---|---|---|---|---|
| faults | 9200 | 0.7.0 | .97946 | .919 | 143.1 | 194 | 6059 | 6190 | 0 | 29636 | 1575 | 0.57 |
| faults | 9200 | main | .96604 | .931 | 146.5 | 192 | 4263 | 15738 | 2293 | 51547 | 1656 | 0.74 |
| faults | 9210 | 0.7.0 | .99540 | .985 | 136.4 | 181 | 267 | 1489 | 0 | 6882 | 1514 | 0.03 |
| faults | 9210 | main | .99581 | .985 | 135.9 | 181 | 725 | 752 | 0 | 5807 | 1493 | 0.04 |
| faults | 9220 | 0.7.0 | .99512 | .986 | 138.3 | 182 | 126 | 272 | 0 | 7413 | 1493 | 0.02 |
| faults | 9220 | main | .99498 | .989 | 138.1 | 182 | 2119 | 1845 | 0 | 6417 | 1485 | 0.01 |
| wide | 9200 | 0.7.0 | .36649 | .028 | 165.6 | 198 | 315 | 41867 | - | 60404 | 1842 | 0.35 |
| wide | 9200 | main | .16690 | .015 | 189.6 | 211 | 4886 | 31604 | - | 78483 | 1814 | 1.53 |
| wide | 9210 | 0.7.0 | .38725 | .069 | 3.5 | 196 | 71 | 50492 | - | 58829 | 1852 | 0.10 |
| wide | 9210 | main | .58907 | .022 | 185.9 | 199 | 561 | 17721 | - | 39201 | 1934 | 0.07 |
| wide | 9220 | 0.7.0 | .36581 | .156 | 2.2 | 197 | 26 | 55576 | - | 60994 | 1804 | 0.29 |
| wide | 9220 | main | .51251 | .024 | 188.5 | 200 | 940 | 18984 | - | 46570 | 1909 | 0.06 |
| quiet | 9200 | 0.7.0 | 1 | 1 | 116.8 | 162 | 0 | 0 | - | 0 | 68726 | 0.00 |
| quiet | 9200 | main | 1 | .997 | 117.8 | 164 | 0 | 0 | - | 0 | 79986 | 0.01 |
| quiet | 9210 | 0.7.0 | 1 | 1 | 116.5 | 155 | 0 | 0 | - | 0 | 67376 | 0.00 |
| quiet | 9210 | main | 1 | .998 | 116.0 | 163 | 0 | 0 | - | 0 | 62390 | 0.00 |
| quiet | 9220 | 0.7.0 | 1 | .998 | 121.3 | 166 | 0 | 0 | - | 0 | 57680 | 0.00 |
| quiet | 9220 | main | 1 | .998 | 118.5 | 161 | 0 | 0 | - | 0 | 61321 | 0.00 |
| stragglers | 9201 | main | .91447 | .035 | 179.6 | 192 | 1 | 1354 | 0 | 3326 | 2478 | 0.08 |
| stragglers | 9203 | main | .85326 | .004 | 171.3 | 196 | 0 | 1441 | 0 | 5726 | 2399 | 0.08 |
| stragglers | 9211 | main | .90973 | .027 | 177.7 | 194 | 0 | 1265 | 0 | 3557 | 2431 | 0.03 |
| stragglers | 9213 | main | .85341 | .017 | 171.4 | 195 | 0 | 1955 | 0 | 5733 | 2360 | 0.03 |
| stragglers | 9221 | main | .88340 | .012 | 176.2 | 194 | 0 | 1351 | 0 | 4587 | 2315 | 0.05 |
| stragglers | 9223 | main | .89867 | .014 | 170.5 | 195 | 0 | 1396 | 0 | 3974 | 2342 | 0.05 |
| slow-by-design | 9202 | main | .99213 | .581 | 186.9 | 195 | 7 | 0 | 0 | 403 | 3148 | 0.08 |
| slow-by-design | 9204 | main | .99465 | .714 | 186.8 | 194 | 8 | 0 | 0 | 275 | 3094 | 0.08 |
| slow-by-design | 9212 | main | .99760 | .770 | 186.6 | 193 | 0 | 0 | 0 | 124 | 3000 | 0.03 |
| slow-by-design | 9214 | main | .99787 | .730 | 187.0 | 193 | 2 | 0 | 0 | 110 | 2962 | 0.03 |
| slow-by-design | 9222 | main | .99799 | .725 | 186.7 | 193 | 4 | 0 | 0 | 103 | 2993 | 0.05 |
| slow-by-design | 9224 | main | .99725 | .774 | 186.3 | 193 | 1 | 0 | 0 | 142 | 2935 | 0.05 |

stragglers.toml pauses a majority of the aggregators for 1.7 s. The time of main's 1,265 to 1,955 `overloaded` refusals was not recorded, except that none came in the last 10 s.

| faults.toml | build | `quorum_unreachable` | `generator_lag` | worst seconds (lost queries) |
|---|---|---|---|---|
| 9200 | 0.7.0 | 23,446 | 1,323 | 9 (8,726), 14 (3,694), 15 (3,375), 8 (3,249), 40 (2,259) |
| 9200 | main | 35,809 | 211 | 75 (8,699), 40 (7,506), 118 (5,100), 100 (4,996), 90 (4,782) |
| 9210 | 0.7.0 | 5,393 | 142 | 105 (1,444), 20 (1,200), 81 (745), 9 (697), 51 (606) |
| 9210 | main | 5,055 | 535 | 69 (1,383), 9 (1,184), 20 (1,178), 40 (941), 39 (477) |
| 9220 | 0.7.0 | 7,141 | 5 | 11 (3,037), 10 (1,121), 47 (785), 105 (759), 40 (698) |
| 9220 | main | 4,572 | 1,025 | 105 (3,165), 40 (1,981), 20 (710), 61 (517), 27 (502) |

Killed nodes restart in seconds 20, 40, 90 and 105, which recur in that list for both builds. Whether the shared disk or the shared cores cause those losses was not tested.

## Not measured

Main on steady.toml at any rate, us.toml, us-regional.toml, and the cost of the hop trace. Each admission workload has six new seeds on main, not ten.
