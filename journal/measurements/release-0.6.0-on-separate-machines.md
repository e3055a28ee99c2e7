# Release 0.6.0 on separate machines

**Questions.**

1. In alternating runs, does the release lose fewer queries than 0.5.0 at 17,000 queries/s, without a fault and when an aggregator loses power? Does it hold 80,000 or 100,000/s?
2. What do 0.1% packet loss, 400 members and 1,000 members cost?
3. Do memory, disk use and latency level off in 30 minutes at the peak rate?
4. Does any answer change, or any acknowledged report disappear, after real power losses?

**Result.** Commit f0e2546a gave no wrong answer and lost no report. A member node's memory still grew after 30 minutes. **The hosts were too noisy for questions 1 and 2:** no run of either release reached 99.9%.

## Layout and noise

The layout is that of [the rotation's runs](rotation-on-separate-machines.md), on EPYC machines with IFMA. The soak and the history checker ran at the same time, on other machines.
I exchanged 18 noisy machines before the first run, and an aggregator's before the third pair. From the second pair on, the 40 members used only the 18 quietest of their 30 machines.
Neither helped for long: within minutes, other machines lost up to 65% of their time.

## Against 0.5.0

The rows are in the order of the runs. Each start of a release served 10 s at 17,000/s, then 45 s with failures, then 8 s at each high rate.
In a failure, an aggregator is paused for 1 s, so that its peers get no reset, then loses power, and restarts 3 s later. Aggregators 0, 1 and 2 fail 13 s apart.
A cell has the fractions of verdicts and of complete ones. In parentheses is the stolen time in percent, of the worst aggregator and of the mean member machine.

| release | 17,000/s | CPU, µs | with three failures | 80,000/s | 100,000/s |
|---|---|---|---|---|---|
| 0.6.0 | .974, .91 (23, 15) | 1,190 | .971, .84 (19, 17) | .52, .45 (36, 18) | .54, .40 (20, 20) |
| 0.5.0 | .972, .89 (23, 16) | 1,080 | .967, .81 (16, 19) | .43, .42 (36, 20) | .29, .35 (38, 22) |
| 0.6.0 | .990, .91 (24, 16) | 1,096 | .950, .88 (43, 11) | .74, .43 (21, 13) | .39, .51 (59, 11) |
| 0.5.0 | .691, .69 (64, 19) | 945 | .879, .64 (65, 15) | .69, .60 (60, 11) | .46, .53 (65, 8) |
| 0.6.0 | .982, .88 (35, 17) | 1,093 | .990, .91 (24, 14) | .66, .46 (19, 14) | .64, .37 (31, 13) |
| 0.5.0 | .982, .89 (35, 18) | 1,022 | .987, .90 (20, 16) | .56, .55 (48, 16) | .46, .40 (45, 15) |

With equal noise, in the first and third pair at 17,000/s, the releases are equal, and 0.6.0 takes 7 to 10% more CPU time. It has more verdicts in five of six pairs at the high rates, but in four of those five also a quieter worst aggregator.

| release | lost in the second of each failure and the next | median of two seconds, in the whole run |
|---|---|---|
| 0.6.0 | 727; 638; 760 | 838 |
| 0.5.0 | 3,363; 968; 427 | 810 |
| 0.6.0 | 9,339; 304; 119 | 506 |
| 0.5.0 | 4,747; 2,075; 6,973 | 3,683 |
| 0.6.0 | 1,983; 477; 445 | 222 |
| 0.5.0 | 712; 991; 214 | 338 |

The background hides the cost of a failure. In the quietest pair, each one cost hundreds of queries or more in both releases, so the target of under 100 is not shown.

## Packet loss and more members

0.6.0 alone, for 10 or 15 s. The 400 members have one node each, on all 30 machines.

| situation | queries/s | verdicts, complete (stolen) |
|---|---|---|
| no loss, just before the next row | 17,000 | .938, .87 (28, 17); .842, .83 (27, 22) |
| 0.1% loss between sites | 17,000 | .890, .82 (31, 15) |
| 400 members | 2,000 | .908, .14 (33, 21); .931, .18 (45, 20) |
| | 6,000 | .758, .09 (20, 16); .646, .01 (48, 25) |
| | 12,000 | .499, .01 (16, 19); my timeout ended the second run |
| 1,000 members | 2,000 | no result: the 1,000 load generators had not all connected to the collector after 140 s |

With 400 members, no aggregator's machine was more than half busy. These runs do not separate the product's limit from the noise.

## The soak

`soak.toml` with its 20 million identifiers and two members stopped, on five aggregator machines and twelve member machines, all of 4 cores but one aggregator's 8.
Of 21,604,038 queries, **0.9606** got a verdict in time, 0.925 of them complete, with a recall of 0.991. 380,788 were late. There was no violation in 21,259,989 checked answers and 216,354 reports, all of which were acknowledged.
Sizes are means for one node in MiB, in the last minute of each row.

| minutes | verdicts | stolen | p50, ms | member: memory | disk | aggregator: memory | disk |
|---|---|---|---|---|---|---|---|
| 1 to 5 | .951 | 31, 17 | 156 | 157 | 75 | 238 | 298 |
| 6 to 10 | .960 | 28, 16 | 148 | 171 | 78 | 274 | 576 |
| 11 to 15 | .986 | 33, 12 | 145 | 176 | 92 | 282 | 550 |
| 16 to 20 | .989 | 24, 10 | 142 | 185 | 84 | 290 | 538 |
| 21 to 25 | .973 | 22, 11 | 142 | 191 | 86 | 289 | 540 |
| 26 to 30 | .904 | 14, 15 | 146 | 197 | 89 | 291 | 542 |

The aggregators level off. **A member node still grows by 1.2 MiB a minute,** or 21 kB/s, against 4.9 kB/s in [an earlier soak](member-memory.md#the-30-minute-soak) on one machine. The cause was not examined, and no bound is shown.

| stolen on the worst of the 17 machines, % | under 20 | 20 to 40 | 40 to 60 | over 60 |
|---|---|---|---|---|
| seconds | 11 | 499 | 962 | 328 |
| verdicts | .9984 | .989 | .959 | .920 |

The losses follow the stolen time. The last minute was the worst, with .81. In it, and in minutes 26 and 29, one of the largest member's machines lost 46 to 53% of its time. That member had 43% of all lost queries.
So noise can explain the decline at the end, but only a soak on quiet machines can exclude another cause.

## Power losses under the history checker

Five machines of 2 cores each held an aggregator and one node of each of 8 members. In the first run, power failed on one machine, on two, on all, on one that returned with an empty disk, on all with another empty disk, and on all again.
The second, lighter run on the same cluster had two power losses of all five, the last with an empty disk.

| | two clients, 175 s | one client, 70 s |
|---|---|---|
| query cases/s | 200 | 20 |
| final query IDs; checked sums | 26,993; 213,154 | 1,043; 8,233 |
| acknowledged reports; retractions; amendments | 5,872; 1,755; 1,975 | 604; 159; 210 |
| **violations of P2 to P7** | **0** | **0** |
| P1: late | 11 | 0 |
| P1: late while the client stalled | 1,012 | 11 |
| P1: failed connections | 608 | 0 |

The scan of the disks after the first run found no identifier. All but 18 failed connections came 4 to 6 s after a restart of all machines, and those 18 when the traffic ended.
The likely cause is the client, whose machine lost about a third of its time, and which opens all TLS connections again after a restart. The lighter run agrees, but does not prove it.

`promise_check scan` takes the data directories from `cluster.json`, which has the path of `cluster prepare`. In a copy at another path it reports that it is inconclusive, until those paths are edited.
