# The figures of release 0.6.0

These were on the performance page. They are of a release build of f0e2546a, by [that page's method](../../docs/performance.md#method).

## One machine

32 AMD EPYC cores **without AVX-512 IFMA** run all nodes and the load generator, with 1 million identifiers and the seeds 9301 to 9303. Runs alternated with release 0.5.0 (439aec3).
**In each first run up to 10 cores were stolen,** and in the others at most 0.13.

```sh
nilhaven bench --workload workloads/steady.toml --set seed=9302 --set history.identifiers=1000000 \
    --set warmup_s=2 --set duration_s=6 --rates 12000,30000,38000,42000,46000
```

| queries/s | verdicts | complete | CPU per query, µs | 0.5.0: verdicts | complete | CPU |
|---|---|---|---|---|---|---|
| 12,000 | 1, 1, .9999 | .994, .998, .981 | 1,048, 1,117, 1,032 | .9976, 1, 1 | .961, .994, .977 | 1,261, 1,135, 1,124 |
| 30,000 | .9991, 1, 1 | .74, .86, .86 | 643, 589, 571 | .913, 1, .987 | .93, .97, .83 | 630, 594, 633 |
| 38,000 | .81, .9996, .9998 | .25, .78, .66 | 558, 528, 526 | .35, .9998, .968 | .12, .93, .78 | 479, 533, 534 |
| 42,000 | .984, .9995, .9988 | .71, .87, .59 | 491, 502, 515 | .16, .9999, .994 | .16, .90, .74 | 367, 527, 535 |
| 46,000 | .82, .9983, .9984 | .26, .76, .59 | 490, 494, 488 | .15, .986, .991 | .16, .84, .57 | 371, 514, 517 |

**The highest rate with 99.9% verdicts is 30,000 queries/s in all three runs, and 38,000 in the two quiet ones.** The target is 60,000. Of these rates, only 12,000 also had 95% complete verdicts.

![Latency against the query rate, in the second and third run](release-0.6.0-latency.svg)

| workload | verdicts | complete | p50, ms | target |
|---|---|---|---|---|
| `peak.toml`, 45 s | .9998, 1, 1 | .973, .998, .992 | 144, 134, 142 | .999 complete, 125 ms |
| `faults.toml` | .969, .9991, .9992 | .78, .975, .954 | 158, 143, 150 | .9999, and .99 complete |
| the same with 0.5.0 | .70, .9982, .9993 | .66, .978, .935 | 150, 136, 146 | |
| `europe.toml`, 45 s, with an isolated aggregator | .9999, 1, 1 | .9995, 1, .9998 | 95, 90, 90 | .9999, and .995 complete |
| `us.toml`, the same | .9997, .9997, .9998 | .954, .968, .969 | 136, 143, 144 | the same |
| `wide.toml`, 6 s; recall 0.70 to 0.72 | .70, .87, .65 | .04, .06, .03 | 190, 186, 193 | .999, and recall 0.97 |
| 200 members of one node at 12,000/s, 6 s | .998, .958, .948 | .90, .84, .69 | 160, 162, 168 | .999, and .95 complete |
| `400-members.toml` at 2,000/s, 6 s | .910, .961, .983 | .64, .84, .68 | 167, 158, 166 | the same |
| 12,000/s under `scripts/with-packet-loss 1000`, 6 s | .9999, .99997, .9999 | .975, .996, .981 | 146, 138, 146 | |

In `faults.toml`, 8,277, 14 and 42 answers of running nodes were late; the target is none. The last row has an MTU of 1,500 bytes and 0.1% loss between nodes, which TCP repairs [faster than on a real network](failures-on-separate-machines.md#small-packets-and-loss-on-one-machine).

Another such machine alternated commit c5788eaa with the [first baseline](baseline.md) and ran the batched [plaintext peer](peers.md), for 5 s each:

| | queries/s | verdicts | CPU per query, µs |
|---|---|---|---|
| Nilhaven | 12,000 | 1, 1, 1 | 1,129, 1,105, 1,135 |
| the baseline, b82d1f6 | 12,000 | .002, .05, .04 | 2,001, 2,098, 2,059 |
| the peer | 12,000 | .9999, .99998, .9996 | 698, 696, 703 |
| | 42,000 | .9995, .9999, .99999 | 233, 244, 245 |
| | 80,000 | .9994, .9975, .9977 | 155, 159, 157 |

## Separate machines

Five 8-core aggregator machines and 18 to 30 4-core member machines had round trips of 10 to 40 ms. **8 to 25% of the members' CPU time was stolen,** and over 40% of one aggregator's in the runs marked \*. These runs show correctness, but not the software's limit.

| situation | verdicts | 0.5.0 | target |
|---|---|---|---|
| 17,000/s | .974, .990, .982 | .972, .691\*, .982 | .9999 |
| the same, with three power losses of aggregators in 45 s | .971, .950\*, .990 | .967, .879\*, .987 | .9999 |
| 80,000/s | .52, .74, .66 | .43, .69\*, .56\* | |
| 100,000/s | .54, .39\*, .64 | .29, .46\*, .46\* | .999 |
| 400 members at 2,000/s | .908, .931 | | |
| 400 members at 12,000/s | .499 | | .999 |
| `soak.toml`: 30 minutes at 12,000/s, on fewer machines | .961 | | |

A query took 7 to 10% more CPU time than with 0.5.0. On quieter hosts, [one run](limits-on-separate-machines.md#a-failure) of commit 8a8459df got .99998 at 17,000/s, and .993 at 80,000/s.
1,000 members and two committees have no result. The [journal](release-0.6.0-on-separate-machines.md) has every run.
