# Where a query's time goes at full size

**Question.** With 40 members, 2 billion identifiers and 17,000 queries/s on separate machines, who owns each millisecond above the limit, and what do the machines do meanwhile?
Which limit comes first at higher rates, with a hot identifier, and when an aggregator fails? The nodes need over 400 GB of memory, so one machine cannot tell.

## Method

69 virtual EPYC machines with 308 cores, at the sites of [scale-runs.md](scale-runs.md): five aggregators of 8 cores, 63 member machines with one or two nodes each (4 cores, or 8 for the largest member), and a collector.
Each member's load generator ran on one of its machines. The workload is steady.toml with all members up and the seed 5101, for 10 to 25 s.
**Of the 2 billion identifiers, 5 million are real, and the rest are filler tokens** that are indexed and published but never queried. The largest member has 330 million, and the nodes took 400 GB of memory.

The [hop trace's prototype](../design/hop-trace.md#the-prototype) followed one query in 32. Each machine recorded `/proc/stat`, its threads' run times and its packets every 2 s.

**The limit is 98 ms, and 112 ms at p99.** It comes from 40,000 draws of a query with the configured round trips and scoring delays, no stall, no queue and no CPU time: the third nearest OPRF server,
the best coordinator, the slowest of 40 members and the third share. At 17,000/s the nodes need 24 of the 304 cores, so CPU time sets no limit.

## Before the changes

A release build of a12e03c9 with the trace. No run had a violation. **The median query took 162 ms, and 77% got a verdict in time,** of which 69% were complete.

| ms of a traced verdict | limit | typical query | slowest 1% from | median gateway | 90% of the gateways | last gateway |
|---|---|---|---|---|---|---|
| evaluation, hops 1 and 2 | 25 | 37 | 72 | 39 | 46 | 53 |
| collection, hops 3 to 5 | 49 | 79 | 109 | 79 | 84 | 89 |
| opening, hops 6 and 7 | 23 | 40 | 71 | 41 | 45 | 51 |
| all | 98 | 160 | 196 | 160 | 168 | 173 |

The long tail over the 120 gateways' means is only 5 ms, because the cut-off trades time for members, and admission refuses the rest. The tail shows as lost and incomplete verdicts instead.

| owner of the time on the critical path, ms | typical query | slowest 1% |
|---|---|---|
| the links' least delays | 77 | 79 |
| the scoring delay of the last member | 6 | 6 |
| **between a frame's earliest arrival and its decoding:** network queues, stolen time, wake intervals | **53** | **71** |
| of that, in hops 1 to 7 | 8, 10, 4, 10, 7, 6, 8 | 13, 12, 8, 9, 10, 8, 10 |
| a late member: the send order, hedges, covers and the cut-off | 7 | 16 |
| frame intervals | 7 | 6 |
| the batch interval, and ticks | 4 | 4 |
| computing, with every handover between threads | 4 | 7 |
| the sync | 2 | 3 |

The links and the scoring add up to less than the limit, because the last reply is usually a delayed one, and not the farthest. The trace splits a link's time by the least difference of two machines' clocks, so a drift moves a few milliseconds between the first and third rows.

| % of a machine's time | user | kernel | disk | stolen | idle | busiest thread of a node | network thread | packets sent a second |
|---|---|---|---|---|---|---|---|---|
| median aggregator | 14 | 24 | 1 | 21 | 40 | 48 | **73** | 19,100 |
| highest of each column | 18 | 27 | 2 | 50 | 45 | 53 | **84** | 22,500 |
| median member machine | 6 | 13 | 0 | 9 | 72 | 15 | 23 | 1,900 |
| 90th percentile of each column | 8 | 16 | 0 | 52 | 84 | 22 | 30 | 2,900 |

**The machines mostly wait for frames, and the one busy resource is the thread of each aggregator's virtual network.** Its load hardly depends on the query rate: the median aggregator sent 15,800 packets a second at 12,000 queries/s, and 18,800 at 50,000.

**The last were slower machines.** The three members that lost the most queries, 48% of all losses, each had a machine with 42 to 60% stolen. The three gateways with the longest evaluations had 53 or 54%.
Aggregator a1 had 50% stolen, and frames waited 19 ms for it in hop 1, against 7.5 ms at the median aggregator. It coordinated 0.5% of the queries, but was still the last OPRF server of 6%.
78% of the lost queries were refused as `overloaded`, 11% timed out, and 10% got their verdict late.

### At the limits

In the order of the runs. Stolen time is the percentage of the median and the worst aggregator.

| queries/s | situation | stolen | verdicts | complete | p50, ms | late, % | refused as `overloaded`, % |
|---|---|---|---|---|---|---|---|
| 17,000 | the first publication of the tables still runs | 14, 45 | .944 | .76 | 161 | 2.0 | 2 |
| 17,000 | the same, with three members not yet covered | 24, 50 | .729 | .67 | 158 | 1.5 | 23 |
| 17,000 | all covered, after 6 minutes | 32, 46 | .638 | .63 | 160 | 3.0 | 30 |
| 17,000 | traced, as above | 21, 50 | .766 | .69 | 162 | 3.2 | 18 |
| 12,000 | | 20, 47 | .986 | .93 | 147 | 0.6 | 0 |
| 17,000 | | 22, 36 | .867 | .77 | 159 | 2.3 | 10 |
| 50,000 | | 28, 48 | .413 | .42 | | 1.9 | 53 |
| 32,000 | 20,000 of them on one identifier | 19, 47 | .913 | .89 | 142 | 1.1 | 6 |
| 17,000 | a0 pauses for 1 s, loses power, and starts again 4 s later | 25, 47 | .749 | .66 | 163 | 1.8 | 15 |

- A hot identifier is easy, because gateways cache its token.
- The failure raised the losses from 900 a second to 7,400, and they stayed there until the run ended, 8 s after the restart. a0 was one of the two aggregators with little stolen time.
- A report's acknowledgement took 1.3 to 1.5 s at p99 in the first four runs. That was not examined.
- One run gave no result, because my script let the generators connect to the previous run's collector.

## After the changes

**Question.** Do the changes that helped on one machine also help on separate ones, where packets are scarce, in runs that alternate with release 0.6.0? What does the table show at full size then?

The layout is the same, on new machines, some without AVX-512. **They were far quieter than the first ones, so the two tables do not show the changes' gain;** only the alternating runs do.
The new build is a release build of 47ce9564's query path with the trace, which was off unless a run is called traced. Three later commits changed the admission window. No run had a violation.

### Against 0.6.0

With 1 million identifiers, for 10 s at 17,000/s and 8 s at 50,000/s. Each release's nodes started anew for each pair.

| | 17,000/s: 0.6.0 | new | 50,000/s: 0.6.0 | new |
|---|---|---|---|---|
| verdicts | .9857, .9982, .9968 | .9964, .9969, .9999 | .60, .41, .92 | **.970, .988, .984** |
| complete | .972, .972, .993 | .971, .970, .989 | .37, .14, .69 | **.75, .81, .74** |
| p50, ms | 138, 137, 130 | 135, 134, 131 | 167, 153, 167 | 163, 163, 165 |
| late answers | 294, 122, 12 | 295, 150, 13 | 3,924, 19,470, 962 | 2,685, 608, 935 |
| CPU, µs | 1,371, 1,396, 1,330 | 1,455, 1,431, 1,404 | 721, 664, 748 | 756, 754, 762 |
| packets a second at the median aggregator, thousands | 17.1, 19.6, 17.1 | 19.2, 18.6, 18.7 | 29.2, 30.8, 23.8 | 21.6, 20.9, 21.9 |
| stolen at the worst aggregator, % | 12, 7, 7 | 9, 10, 13 | 17, 3, 2 | 7, 9, 6 |

The last two pairs at 50,000/s lack a0's counters. **At the peak rate no gain is shown on these quiet machines.** Spare nodes, which raise the completeness on one machine, are meant to stop on a busy interface, and these always are.
At 50,000/s the new build refuses under 0.2% instead of 5 to 51%, and sends fewer packets. Runs that alternate on noisy separate machines are still missing.

### At full size

**The median query took 150 ms, and 99.2% got a verdict in time,** of which 93% were complete. Aggregator a0, the nearest of the largest site, had 31% stolen.

| ms of a traced verdict | limit | typical query | slowest 1% from | median gateway | 90% of the gateways | last gateway |
|---|---|---|---|---|---|---|
| evaluation, hops 1 and 2 | 25 | 37 | 60 | 38 | 42 | 44 |
| collection, hops 3 to 5 | 49 | 71 | 106 | 71 | 77 | 79 |
| opening, hops 6 and 7 | 23 | 35 | 69 | 37 | 55 | 63 |
| all | 98 | 145 | 192 | 149 | 155 | 167 |

| owner of the time on the critical path, ms | typical query | before | slowest 1% | before |
|---|---|---|---|---|
| from a frame's sending to its decoding, links included | 119 | 130 | 150 | 150 |
| the scoring delay of the last member | 10 | 6 | 6 | 6 |
| a late member | 3 | 7 | 17 | 16 |
| waits for a frame | 2 | 7 | 3 | 6 |
| the batch interval, and ticks | 7 | 4 | 9 | 4 |
| computing, with every handover | 3 | 4 | 5 | 7 |
| the sync | 1 | 2 | 1 | 3 |

The trace could not split the first row this time: it gave links of 34 ms, less than is configured, probably because a clock was corrected during the run. That can also move time between the collection and the opening of single gateways.

| % of a machine's time | user | kernel | disk | stolen | idle | busiest thread of a node | network thread | packets sent a second |
|---|---|---|---|---|---|---|---|---|
| median aggregator | 19 | 25 | 1 | 8 | 49 | 50 | **78** | 18,000 |
| highest of each column | 20 | 26 | 1 | 31 | 50 | 55 | **82** | 19,800 |
| median member machine | 7 | 14 | 0 | 1 | 78 | 19 | 33 | 2,500 |
| 90th percentile of each column | 9 | 16 | 0 | 9 | 87 | 26 | 39 | 3,100 |

**The last now waited for an aggregator.** 82% of the losses were timeouts and 5% refusals. A quarter of the slowest 1% were scored twice, so their coordinator had fallen silent. a0 kept only 10% of the queries.
The largest member lost the most, 28%, although none of its machines had over 2% stolen.

| queries/s | situation | stolen | verdicts | complete | p50, ms |
|---|---|---|---|---|---|
| 32,000 | 20,000 of them on one identifier | 4, 12 | .9998 | .992 | 118 |
| 17,000 | a0 pauses for 1 s, loses power, and starts again 4 s later | 5, 13 | .9979 | .95 | 143 |

The failure lost 458 queries in its second, and 30 to 52 in each of the next four. A report's acknowledgement again took 1.3 to 1.4 s at p99, also with 0.6.0 and a small history.

**What stands in the way on separate machines** is the time between sending and decoding, about 30 ms beyond the links. Each aggregator's network thread is about 80% busy at every rate.
[Slots](../design/wake-pacing.md) cut an aggregator's packets by 40% on one machine, and are the next thing to try here.

## On one machine

All runs alternated with 0.6.0 on 32 EPYC cores without IFMA, for 6 s and with three seeds. The last series, of 47ce9564, is with [those of release 0.7.0](release-0.7.0.md#before-those-rules). A cell has the verdicts and the complete fraction.

| situation | before the changes (2176f3c9) | midway (72f27512) | 0.6.0, beside the latter |
|---|---|---|---|
| 17,000/s | .9998, .9998, .9996; .96, .98, .99 | | |
| each aggregator loses 25% | .95, .90, .94; .71, .53, .58 | .96, .93, .96; .78, .62, .68 | .92, .94, .97; .59, .48, .63 |
| every node loses 15% | .97, .80, .95; .63, .27, .46 | .91, .90, .91; .74, .63, .70 | .93, .91, .94; .39, .22, .32 |
| 30,000/s | | .998, .993, .926; .999, .995, .97 | .9991, .9997, .9992; .88, .79, .81 |
| 70,000/s | .53, .50, .57; .27, .15, .19 | .46, .34, .42; .98, .96, .97 | .43, .51, .45; .32, .16, .19 |

**Wrong guess: a Xeon with IFMA stands for this machine.** The changes were developed on 26 such cores, where the two noisy rows reach .996 to .999 verdicts and .85 to .95 complete. Here the midway commit lost more verdicts than 0.6.0,
because the optional work took 40% more CPU time and admission took busy cores for an overload. Both were then restricted, which gave back part of the completeness. Fewer Xeon cores reproduce the fault only roughly.

| missed target | what stands in the way |
|---|---|
| slow aggregators, slow nodes | Every loss is now a timeout or a late verdict, and none is `overloaded`. A local aggregator also applies its links' delays, so a query [meets its pauses about twelve times](../design/noisy-aggregators.md). Queries then reach their batch [too late for a cover](../design/hedge-schedule.md). |
| a median of 130 ms at 17,000/s | It is 130 to 139 ms by the seed's links. [Shorter intervals](../design/wake-pacing.md) cost CPU time, of which 19 cores are already in use. |
| 60,000/s | CPU time: 600 µs a query at 38,000/s fill 25 of the 32 cores, and the [profile is flat](cpu-time-by-layer.md). At that rate admission refuses 0.03 to 1.4%, which 0.6.0 serves, though less completely. |
| under 0.1% late in an overload | Shared cores [collapse for half a second](../design/admission-by-queue-and-harm.md) every few seconds. |
| faults.toml | **4efde619 lost more verdicts than 0.6.0,** 51 to 78% of them as `overloaded`. Nearly all fell in the seconds after nodes restart, at 20, 40 and 105 s. The likely cause is that recovering nodes find fewer idle cores, since a query takes 20 to 26% more CPU time. The restrictions above came after that commit. |

The timing rules did not become fewer: the frame interval and the hedge delay went, and the choice of the uplink node, spare nodes and the new window added rules. Nobody has counted them again.

## A report's acknowledgement

**The wait for the next standby version owns the 1.3 s.** An owner publishes one version a second, changed or not, so that holders cannot see when it writes, and a write is acknowledged once the relays have a minimum that includes it.
On one machine, 270 saves 37 ms apart were acknowledged in 11 bursts 1.00 s apart. In each, the youngest save had taken 0.07 to 0.35 s, and the oldest about 1 s more. So p99 is the interval plus the path through the holders and the relays' sync,
which is 0.3 s on separate machines. A shorter interval would multiply the standby traffic, and a version for each write would show its time.
