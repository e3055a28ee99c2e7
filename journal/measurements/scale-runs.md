# Runs on separate machines

Every run is listed, in order; the [third series](#third-series-with-standby-answers) has the newest code. Each is a single run
on shared hosts, so differences of a few tenths of a percent can be noise. The checker recomputed every final answer.

## The machines

AMD EPYC virtual machines with AVX-512 IFMA and 4 GiB per core, on shared hosts whose speed varies by up to a factor of 2.
Their traffic passes through a user-space tunnel with one thread per machine, which also applies the round-trip times.
The nodes inject no link delay.

There are eight sites: one for each aggregator organization, and three for members (member i is at site i mod 3, with
its three nodes on separate machines and its load generator beside them). The sites ask 41%, 31% and 27% of the queries.

| round trip, ms | a0 | a1 | a2 | a3 | a4 |
|---|---|---|---|---|---|
| member site 0 | 12 | 33 | 25 | 40 | 18 |
| member site 1 | 29 | 10 | 36 | 21 | 27 |
| member site 2 | 23 | 31 | 14 | 19 | 38 |
| a0 | | 24 | 17 | 35 | 28 |
| a1 | | | 40 | 13 | 22 |
| a2 | | | | 30 | 10 |
| a3 | | | | | 32 |

## The consortium: `consortium.toml`

120 member machines (8 cores for the largest member, 4 for the next two, else 2), 5 aggregators of 8 cores, and 4 load
machines. Of the 2 billion identifiers, 5 million are real and the rest are random tokens. The largest member has 330
million, which took 67 s to generate, 6.2 GiB of disk and 8 GB of memory per node.

Nodes accept injected delays on loopback only, and that restriction stays. From run 5 on, each member node instead calls a
gRPC service that has the workload's scoring delays and stalls (`bench score`). Every batch then takes 15 ms.

"Faults" means that two members are down for the first 45 s, and the named aggregator loses power 5 s into the burst and
starts again 15 s later. "Pacing" is `member_wake_interval_us` and `aggregator_wake_interval_us`. The target is 99.9%,
which allows 795 misses.

| run | nodes | scoring delay | pacing, ms; other settings | faults | verdicts in time | p50, p99.9 ms | misses in the second of the power loss |
|---|---|---|---|---|---|---|---|
| 1 | before e73abeb | no | the defaults | none | 99.929% | 118, 196 | |
| 2 | the same | no | the defaults | a0 | 99.791% | 126, 201 | 865 |
| 5 | f84b90b | yes | 1 and 0.5; two coordinators | a0 | 96.330% | 162, 212 | 3,490 |
| 6 | f84b90b | yes | none; five coordinators, 5 ms batches | a0 | 91.534% | 164, 205 | 1,720 |
| 7 | f84b90b | yes | 3 and 2; five coordinators | a0 | 99.823% | 156, 202 | 821 |
| 8 | f84b90b | yes | the same | a3 | **99.987%** | 152, 190 | 0 to 24 |
| 9 | f84b90b | yes | the same | a1 | **99.913%** | 152, 197 | 468 |
| 10 | 5ee4eb5 | yes | the same | a0 | 99.517% | 157, 206 | 360 |

No run had a violation. Runs 1 to 6 also had up to 2 ms of configured jitter, and 8 threads per aggregator instead of 4.

**Wrong guess: latency is bought with shorter intervals.** Run 5 lost nearly everything while a0 was down, with a median
near 180 ms where the round trips add up to 120. I removed the pacing and halved the batch interval, and it got worse.
A 14 s run at 17,000 queries/s with run 6's settings (99.123%) showed why. Each aggregator received and sent 50,000 to 140,000
packets a second, its tunnel thread was 72 to 86% busy, and TCP handshakes from site 0 took 2 to 9 ms longer than configured
at the median, and 4 to 18 ms at p90. Idle, the excess was under 1 ms. Packets, not bytes or cores, were scarce.

Run 7 therefore lengthened the pacing. It also dropped the configured jitter, because the tunnel keeps packets in order and so
turns jitter into delay, and has plenty of its own: the excess was then 0.3 to 4 ms at the median and 2 to 14 ms at p90. The
changes were made together, so none has a figure of its own.

**The power loss.** The machine falls silent and closes nothing. A query that is past its OPRF cannot be rescued once
less than a whole second attempt's time remains, so the loss is about the coordinator's share of the traffic, times the rate,
times 0.1 s. By the round trips, a0 coordinated site 0's 41% and a1 site 1's 31%; a3 was nobody's nearest. With three member sites the shares are more uneven
than among forty. Run 10 has the faster suspicion of 5c54739, which more than halved that loss. But it had bursts of
100 to 480 misses in 10 other seconds, also while all five were up; I could not separate noisy machines from the new code.

Runs 5, 6 and 10 had one or two unanswered queries each, in run 5 just when the absent members' clients resumed. The generator had a bug that explains it: it kept an
HTTP/2 connection that had closed while idle, so the first request failed at all three nodes. Fixed in 53654c1.

### Restarts and an import, at 12,000 queries/s

Restarts are SIGKILL, an emptied page cache, and the time until `/readyz`. The nodes of a run restarted at the same time.

| run | event | result | verdicts in time |
|---|---|---|---|
| 3 | restart with 52 million identifiers, 2 cores | 10.1 s (target 20) | 99.706% |
| 3 | restart with 330 million, 8 cores | 19.4 s | |
| 3 | empty disk, 57 million, 2 cores | 28.1 s (target 180) | |
| 11 | the two restarts again, with the loader threads at niceness 10 | 4.0 s and 9.0 s | 99.619% |
| 4 | import of 600,000 one-identifier reports through a 4-core member | 10.5 s, 57,000/s | 99.918% |

Only 0.25% of those identifiers have report records, so a real member's copy from an empty disk is larger;
docs/report-store.md has a measurement with records.

During the import, about 10 of 126,000 queries missed, and the p99 of live reports' acknowledgements was 92 ms over the run, against
91 in run 1. That run's other misses were 366 in one second, after the import had ended.

The restarts cost 1,400 to 1,700 queries over 5 to 10 s. The first few hundred wait for the client's 250 ms hedge,
probably because a killed process closes its sockets only after its memory is freed. The rest fall while the node loads its index and already serves as a
gateway. I blamed the loader threads for taking its cores, but a lower priority changed nothing (run 11, not kept). First-touch
faults on huge pages are the next suspect. The second restart was probably faster because the host had those pages already.
Reports to a three-node member wait for the restart, as designed: p99 was 18 s in run 3.

## Ten times the peak: `ten-times-peak.toml`

120 member machines (8 cores for the three largest members, 4 for the next twelve, else 2), 8 cores for each aggregator node,
and 9 load machines. All members are up, scorers have no delay, and the history is 200 million identifiers, 5 million of them
real. Runs last 10 s after 3 s of warm-up (15 s with 8 committees). The nodes are 85c3c6a; "slices" adds the change of
5334803. Unless noted, pacing is 3 and 2 ms, all five aggregators may coordinate, aggregators have 6 threads, and the
largest gateways 5. No run had a violation. A star marks the first run after a start of all nodes.

| committees | settings | queries/s | verdicts in time | p50, p99.9 ms | CPU per query, members + aggregators, us |
|---|---|---|---|---|---|
| 4 | | 60,000* | 99.780% | 128, 194 | 641 + 457 |
| 4 | | 120,000 | 92.287% | 152, 214 | 492 + 365 |
| 4 | pacing 5 and 5, not adaptive, 4 threads, `queue_target_ms` 60 | 120,000* | 94.892% | 162, 211 | 503 + 365 |
| 1 | | 1,500* | 100% | 112, 161 | 3,869 + 1,320 |
| 1 | | 6,000 | 100% | 114, 148 | 1,658 + 598 |
| 1 | | 12,000 | **99.994%** | 118, 153 | 1,142 + 465 |
| 1 | | 24,000 | 99.787% | 133, 204 | 821 + 382 |
| 1 | | 32,000 | 99.848% | 141, 195 | 718 + 344 |
| 1 | | 40,000 | 98.645% | 146, 201 | 664 + 335 |
| 4 | slices | 120,000* | 88.675% | 140, 203 | 477 + 342 |
| 4 | slices | 90,000 | 99.735% | 134, 197 | 552 + 389 |
| 4 | slices | 60,000 | **99.990%** | 126, 181 | 641 + 440 |
| 4 | slices; pacing 3 and 3, not adaptive, 5 threads, `queue_target_ms` 120, no spare share sender | 120,000* | 94.333% | 141, 211 | 513 + 377 |
| 4 | the same | 90,000 | 99.749% | 132, 196 | 561 + 395 |
| 2 | slices | 32,000* | 99.398% | 128, 197 | 777 + 439 |
| 2 | slices | 45,000 | **99.988%** | 132, 185 | 671 + 391 |
| 2 | slices; the generator lagged 33 ms at p99.9 | 60,000 | 98.590% | 144, 240 | 602 + 371 |
| 8 | slices; 4 threads, `queue_target_ms` 60 | 120,000* | 98.551% | 134, 202 | 546 + 433 |
| 8 | the same with 7 threads at the largest gateways; the generator lagged 37 ms | 120,000* | 99.264% | 133, 243 | 557 + 435 |
| 8 | the same | 100,000 | **99.933%** | 129, 193 | 590 + 455 |
| 1 | slices, which change nothing for one committee | 18,000* | 99.424% | 131, 197 | 986 + 429 |
| 1 | the same | 24,000 | 99.868% | 139, 194 | 850 + 381 |

**The target is missed:** 120,000 queries/s got at best 99.26%. The highest rates at 99.9% were 12,000, 45,000, 60,000 and
100,000 for 1, 2, 4 and 8 committees. A single 100 ms stall of one coordinator's machine fails a 10 s run, so the rates at
99.7% show the scaling better: 32,000, 45,000, 90,000 and 100,000. Twice, a starred run was worse than the higher rate after
it, so 3 s of warm-up was too short.

**With 4 committees the limit is packets at the aggregators.** At 120,000/s their cores were 36 to 49% idle and their
busiest threads, the acceptors, under 40% busy. But their tunnel threads were at 80 to 86%, and handshakes to a0 took 7 ms too long at
the median and 20 at p90. A gateway spreads its requests over 20 links, so few frames share a packet.

**Slices** address that: a gateway sends all its OPRF requests to one committee's nodes for 20 ms, then to the next. The median
fell by 12 ms at 120,000/s and by 2 at 60,000, and late answers by two thirds. But at 120,000/s the verdicts fell too, because
admission control refused more, and no pair of runs was repeated or had equal warm-up. The next commit withdraws it. It
deserves three alternating runs with several committees.

**With 8 committees the limit is the largest member's gateways.** Each of its three nodes takes 6,600 queries/s, and these
three made 92 to 96% of all refusals, mostly as `overloaded`. Five nodes for that member are the next thing to try.

## 200 members: `200-members.toml`

The same machines, with five member nodes on each, one committee, k = 100 and 6,000 queries/s for 20 s. Pacing is 3 and 2 ms.
No run had a violation, and **all three miss the target**.

| batch interval, ms | coordinators | verdicts in time | p50, p99.9 ms | responders | CPU per query, us | bytes per query |
|---|---|---|---|---|---|---|
| 10 | 2 | 8.259% | 195, 214 | 153 | 3,631 + 1,177 | 25,500 |
| 25 | 5 | 89.055% | 147, 202 | 198 | 2,739 + 836 | 23,700 |
| 40 | 5 | 93.777% | 150, 202 | 199 | 2,423 + 752 | 22,200 |

The aggregators together used at most 7 of their 40 cores. In the last run, five seconds had 99% of the misses, and a0's
outgoing packets swung between 43,000 and 115,000 a second, although 25 batches to 200 members are only 5,000. My reading,
not confirmed: once the tunnel queues, every member looks late at once, the coordinator hedges each to two more nodes, gateways
hedge their OPRF requests, and that lengthens the queue. Admission control watches threads and does not see a queue in the
network. A budget for hedges is the change to try. On one machine, without tunnels, 200 members meet the target.

## Second series: with takeover, hedge budgets and write pacing

The sites, round trips and machine sizes are those above, on new machines. The nodes are 15a7bdb unless noted. No run had a
violation or an unanswered query. This time every machine recorded its steal time, its threads' load and its refusals once a second.

**The shared hosts decide as much as the code.** In any minute a few machines lost 0.5 to 1.7 cores to steal, and which ones
changed. Each aggregator's tunnel thread was 55 to 93% busy at every rate from 12,000 queries/s up, while the nodes' own threads
were 14 to 61% busy. Hardly any machine paused as a whole: a 10 ms timer overslept by 20 ms in at most three machine-seconds of the runs inspected.

### The consortium

a0, the nearest aggregator of the largest site, loses power 3 to 5 s into the burst and starts again 15 s later. "Short"
runs are 20 s at 17,000 queries/s with all members up, and a0 is down for the last 11 s. "Steal" is the highest mean of an aggregator, in cores.

| run | nodes and settings | aggregator threads | steal | verdicts in time | p50, p99.9 ms | responders | worst second around the power loss |
|---|---|---|---|---|---|---|---|
| 12 | 2342203 | 8 | 1.3 | 97.275% | 152, 226 | 30.4 | 2,227 |
| 13, short | 2342203, pacing 3 and 2 ms | 4 | 0.7 | 97.116% | 164, 207 | 31.2 | 4,042 |
| 14, short | the same, with CUBIC instead of BBR | 4 | 1.0 | 97.202% | 166, 203 | 30.6 | 1,748 |
| 15 | the defaults | 8 | 1.3 | 99.245% | 146, 200 | 32.1 | 1,065 |
| 17, short | `spare_share_senders` 2 | 3 | 0.7 | 99.141% | 163, 202 | 33.4 | 621 |
| 18 | windowed margin | 4 | 0.1 | 99.893% | 135, 195 | 32.3 | 354 |
| 19 | the same | 4 | 0.2 | **99.912%** | 135, 194 | 32.4 | 324 |
| 20 | the defaults | 4 | 0.3 | **99.920%** | 137, 193 | 33.1 | 446 |
| 21 | the defaults; a0 is partitioned just before | 4 | 0.1 | 99.652% | 134, 196 | 33.0 | 1,824 |

**The target was met in one of three runs of 15a7bdb as it is.** With quiet hosts, the power loss costs 320 to 450 queries, half of the
allowance. The rest are lost while a0 stays down: the median rises by 15 to 20 ms, and run 15 then lost 370 a second. Between runs 15 and 20
both the steal and the thread count changed, so neither has a figure of its own.

In run 21 the partition reached the machines one after another, and 1,273 queries got a final refusal for too few responders. My reading,
not confirmed: for a moment a0 had a quorum of acceptors but fewer than k members, and blamed the members. A machine that loses power does
not fail like that, but a network can. The partition also kept a0's kernel from resetting its connections, which it may do in the other runs.

**Wrong guess: BBR.** The machines' default congestion control limits a connection to 4 packets in flight for 200 ms every 10 s, which looked like the
bursts of misses. CUBIC on the nodes' sockets changed nothing, here or at 120,000 queries/s.

**Wrong guess: the opening margin forgets too fast.** It averages about 16 samples, and the queries of one proposal all give the same sample, so a busy
gateway sees almost no deviation. The "windowed margin" took one sample, the highest, for each 50 ms, and at once any sample above the margin. Runs 18 and 19
looked like a sevenfold gain over run 15, until the control, run 20, did as well. At 120,000 queries/s it gave 98.8 to 99.8% against 99.4 and 99.6%, and cost 4 to 11
responders. It was not kept. Its member nodes were built without link-time optimization, and took a third more CPU time.

Run 16 had 12,000 queries/s, default settings, 0.9 cores of steal, and two faults on 2-core member nodes. It reached 99.694%.

| event | ready after | misses meanwhile |
|---|---|---|
| SIGKILL and restart with 52 million identifiers, cold page cache | 3.9 s (target 20) | 523, of which 493 in the second of the kill |
| SIGKILL and an empty disk, 57 million | 25.1 s (target 180) | 959, mostly in four seconds; other seconds of the run lost up to 307 without a fault |

### Ten times the peak

Runs last 10 s. The first after a start of all nodes (star) has 4 to 10 s of warm-up, the others 3 to 5. One generator thread cannot send the largest
member's 20,000 queries/s, which explains the lag in the first series. The threads of a one-member shard now share its queries, and the lag's p99.9 was at most 10 ms.

"Base" is `queue_target_ms` 120 and 4 aggregator threads. The last setting is the threads of the three largest members' nodes; the next twelve have 2 or 3.

| committees | settings | queries/s | verdicts in time | p50, p99.9 ms | responders | CPU per query, members + aggregators, us |
|---|---|---|---|---|---|---|
| 4 | the defaults; 6, 5, 4 | 60,000* | 98.471% | 127, 301 | 39.4 | 699 + 479 |
| 4 | the same | 120,000 | 96.384% | 149, 204 | 38.3 | 413 + 319 |
| 4 | base; 6, 5, 4 | 120,000* | 99.389% | 150, 205 | 39.0 | 428 + 312 |
| 4 | base, not adaptive, pacing 4 and 2 ms, 14 ms batches; 5, 4, 3 | 120,000* | 96.315% | 146, 210 | 37.8 | 469 + 333 |
| 4 | base, windowed margin; 6, 5, 4 | 120,000* | 99.808% | 149, 199 | 34.7 | 581 + 314 |
| 4 | the same with CUBIC, 15 s | 120,000* | 99.535% | 152, 204 | 33.9 | 579 + 314 |
| 4 | base, `member_wake_interval_us` 1,500; 6, 5, 4 | 120,000* | 96.128% | 154, 414 | 38.5 | 425 + 323 |
| 4 | the same | 90,000 | 99.758% | 138, 198 | 39.7 | 499 + 352 |
| 4 | base; 4, 3, 3 | 75,000* | 99.760% | 129, 204 | 39.8 | 575 + 391 |
| 4 | the same | 120,000 | 99.596% | 150, 203 | 39.3 | 428 + 315 |
| 2 | the same | 45,000* | 99.750% | 132, 196 | 39.7 | 617 + 359 |
| 2 | the same | 60,000 | 99.862% | 143, 194 | 39.8 | 507 + 312 |
| 2 | the same | 80,000 | 99.734% | 152, 199 | 39.0 | 455 + 296 |
| 1 | the same | 6,000* | **99.985%** | 102, 163 | 40.0 | 1,976 + 767 |
| 1 | the same | 24,000 | **99.999%** | 132, 176 | 40.0 | 753 + 324 |
| 1 | the same | 36,000 | 99.887% | 146, 196 | 39.5 | 587 + 296 |
| 1 | the same | 48,000 | 95.581% | 165, 204 | 34.7 | 531 + 287 |
| 4 | the same | 60,000* | 99.517% | 128, 200 | 39.8 | 697 + 457 |
| 4 | the same | 100,000 | 99.334% | 150, 207 | 39.0 | 467 + 347 |
| 4 | base, windowed margin; 5, 4, 4 | 120,000* | 98.769% | 155, 209 | 28.2 | 578 + 327 |

**The target is missed again,** by less: 4 committees gave 99.4 and 99.6% at 120,000 queries/s, against 89 to 95% before. The highest rates at 99.5% were 36,000,
80,000 and 120,000 for 1, 2 and 4 committees. No run with several committees reached 99.9%, which the first series did at 45,000 and 60,000. The misses do not follow
the rate: 4 committees lost 0.2 to 0.7% from 60,000 up, at the lower rates in two or three seconds of a run. I suspect steal, since more aggregator machines make a slow one more
likely. With 4 committees, 60,000 queries/s also get almost none of the longer intervals, which follow one committee's rate, although a gateway has 20 links.

**Admission control refused queries that could have been served.** With the defaults, 32,000 of the 42,000 refusals at 120,000 queries/s were `overloaded`, nearly all at four gateways whose
busiest threads were under 40% busy. A few overdue queries lowered the threshold to a sixth of `queue_target_ms`, 2 ms. With a target of 120 ms there were none in the next run.
f442dca, which ignores rare overdue queries, came after these runs.

**The largest member's three nodes still lose most:** a sixth of the queries, and about half of the refusals. Their tunnel threads were 60 to 86% busy. In the run with 96.128% they
made 95% of all refusals. Five nodes for that member remain untried, because a workload gives all members the same number.

### 200 members

As before, with 4 aggregator threads. In both runs a0 and a1 lost 0.8 to 1.4 cores to steal, and **both miss the target**.

| settings | verdicts in time | p50, p99.9 ms | responders | CPU per query, us | bytes per query |
|---|---|---|---|---|---|
| the defaults, so 25 ms batches | 94.984% | 146, 200 | 187 | 2,569 + 894 | 22,000 |
| 35 ms batches, pacing 3 and 2 ms | 92.835% | 152, 203 | 176 | 2,582 + 896 | 24,600 |

In the first, two seconds had 79% of the misses and eight had none. The hedge budget did not end these bursts, so the reading above is at best incomplete.

## Third series: with standby answers

The sites, round trips and machine sizes are those of "ten times the peak", on new machines. Every run has scoring delays
(`--scoring-delays`), which the earlier runs at high rates and with 200 members lacked. Unless noted, there are 40 members, one
committee, 200 million identifiers, seed 1 and default settings. "Small" is a history of 1 million, and no retractions. "Steal" is the
range of the aggregators' means, in cores; all machines together lost 11 to 25. No run had a violation.

### Finding a congestion collapse

| nodes and settings | queries/s | s | verdicts in time | p50 ms | recall | bytes per query | steal |
|---|---|---|---|---|---|---|---|
| before 804fb5c, 8 aggregator threads; a0 partitioned, then without power | 17,000 | 30 | 95.73% | 162 | 0.78 | 9,000 | 0.4 to 1.4 |
| the same, no fault | 60,000 | 15 | 3.6% | 193 | 0.63 | 18,200 | 0.2 to 1.3 |
| the same | 6,000 | 12 | 99.91% | 153 | 0.93 | 13,600 | 0.2 to 1.4 |
| the same, CUBIC requested instead of Reno | 17,000 | 12 | 99.92% | 142 | 0.97 | 9,400 | 0.0 to 0.7 |
| 23c3824, 8 threads, `max_batching_ms` 14 | 17,000 | 12 | 73.4% | 183 | 0.65 | 11,400 | 0.3 to 1.5 |
| 931ef6f, so 1 thread | 17,000 | 12 | 30.5% | 195 | 0.72 | 18,400 | 0.1 to 0.9 |
| the same | 36,000 | 12 | 12.0% | 195 | 0.68 | 18,900 | 0.3 to 0.7 |
| the same | 17,000 | 10 | 86.6% | 152 | 0.95 | 10,500 | 0.3 to 1.3 |
| the same, 3 aggregator threads | 17,000 | 12 | 38.1% | 195 | 0.84 | 15,800 | 0.2 to 1.5 |
| the same, and `batching_ms` 40 | 17,000 | 12 | 20.2% | 193 | 0.64 | 20,200 | 0.0 to 1.3 |
| **release 0.2.0**, with scoring services | 17,000 | 15 | 99.39% | 156 | 0.88 | 5,800 | 0.0 to 1.6 |
| 5028192, urgent batches at least 2/3 of an interval apart; small, 10 reports/s | 17,000 | 9 | 99.32% | 151 | 0.995 | 7,600 | 0.0 to 1.2 |
| the same, with changes C and D below | 17,000 | 9 | 97.74% | 155 | 0.99 | 7,100 | 0.2 to 1.2 |
| the same, with D and no covers | 17,000 | 9 | 99.54% | 142 | 0.96 | 6,700 | 0.1 to 1.1 |
| 5028192 with that floor; small, `queue_target_ms` 30 | 17,000 | 10 | 97.10% | 159 | 0.97 | 8,000 | 0.1 to 1.0 |
| the same | 30,000 | 10 | 69.7% | 187 | 0.83 | 13,500 | 0.1 to 1.0 |
| the same | 45,000 | 10 | 48.4% | 193 | 0.76 | 13,000 | 0.0 to 0.8 |
| 864c48a; small, `queue_target_ms` 30 | 30,000 | 9 | 47.3% | 194 | 0.79 | 11,700 | 0.3 to 1.2 |
| the same, with A | 30,000 | 9 | 68.9% | 187 | 0.85 | 9,900 | 0.2 to 1.2 |
| the same, with A, B and C | 30,000 | 9 | 95.99% | 173 | 0.95 | 7,100 | 0.0 to 0.8 |
| 864c48a; small | 24,000 | 9 | 74.2% | 185 | 0.87 | 9,600 | 0.2 to 1.1 |
| with C | 24,000 | 9 | 97.96% | 166 | 0.97 | 7,100 | 0.1 to 1.2 |
| with B and C | 24,000 | 9 | 99.61% | 151 | 0.99 | 6,800 | 0.0 to 0.8 |
| 864c48a; small | 24,000 | 9 | 85.5% | 180 | 0.91 | 9,100 | 0.4 to 1.1 |
| with C | 24,000 | 9 | 94.88% | 174 | 0.95 | 7,300 | 0.1 to 0.9 |
| with B and C | 24,000 | 9 | 94.67% | 173 | 0.95 | 7,100 | 0.2 to 0.8 |

**Covers lengthen the queue that causes them.** Most lost queries time out as `quorum_unreachable`. At 30,000 queries/s and above, round trips
were up to 33 ms longer than configured, and the tunnel threads 62 to 85% busy. A covered member costs several times the bytes of a live one,
and a late holder is replaced by another without any budget. At 45,000 queries/s one coordinator received 985 Mbit/s. f47bca3 budgets
covers while a quarter of the members are late. With it and the floor on urgent batches, 17,000 queries/s no longer collapse; higher rates do.

The experimental changes, none of which is in 864c48a:

- A: replace a holder only once it is stalled, not when it is late. A trace of the simulator then fails, because withheld words cost a cover.
- B: hedge no late member while the median response takes 12 ms longer than its round trip.
- C: request a cover only once the member's other nodes are late too. It has most of the gain at 24,000 queries/s. Its covers start a
  round trip later, and the simulator's `a_false_alarm_loses_nothing` then loses 0.33 queries per run instead of none.
- D: cap the service time that a coordinator announces at 8 ms.

**Wrong guess: the single I/O thread.** It was at most 73% busy, and three threads did not help. **Wrong guess: too much batching;** less was worse.
**Wrong guess: false refusals.** With `queue_target_ms` 30, `overloaded` vanished at 17,000 queries/s, and more queries timed out instead.

**Gateways choose the same coordinator.** In one run a0 had over 99% of the queries; with 0.2.0 the shares were 53, 36 and 10%. With 864c48a, a2 got
no query for four minutes, although it is one site's nearest. My reading, not confirmed: an idle coordinator's service time keeps its last, high value,
and is part of its rank.

### The targets, at 864c48a

The build had 16 code generation units in the node crates, and the experimental changes compiled in but disabled.

| situation | queries/s | s | verdicts in time | p50, p99.9 ms | recall | lost: `quorum_unreachable`, `overloaded`, other | steal |
|---|---|---|---|---|---|---|---|
| failures 1 to 3; then four member machines lose power | 17,000 | 100 | 96.06% | 155, 227 | 0.972 | 43,826, 18,791, 4,401 | 0.1 to 1.2 |
| | 12,000 | 60 | 99.70% | 144, 199 | 0.997 | 1,606, 272, 275 | 0.2 to 1.2 |
| failure 4 | 17,000 | 14 | 92.59% | 169, 203 | 0.945 | 9,235, 8,169, 265 | 0.2 to 1.2 |
| | 60,000 | 10 | 19.8% | 192, 208 | 0.808 | 299,561, 179,857, 958 | 0.2 to 0.8 |
| 3 committees | 120,000 | 10 | 45.4% | 184, 210 | 0.935 | 512,786, 140,665, 1,667 | 0.0 to 0.9 |
| 3 committees | 36,000 | 10 | 99.89% | 137, 194 | 0.999 | 111, 203, 79 | 0.1 to 0.8 |
| 200 members | 6,000 | 30 | 52.1% | 191, 211 | 0.867 | 71,832, 13,685, 715 | 0.1 to 0.3 |
| 2 billion identifiers, seed 55, the largest member down | 17,000 | 60 | 97.63% | 155, 201 | 0.986 | 8,942, 14,575, 696 | 0.1 to 1.2 |
| | 6,000 | 60 | **99.95%** | 132, 193 | 0.999 | 99, 15, 71 | 0.0 to 1.1 |

**Every target is missed.** In each failure a0 is partitioned, loses power after 3 s, and starts again after 8 s. The target is under 100 lost queries.

| failure | a0's share of queries | lost in the second of the partition and the next two | lost in nine seconds |
|---|---|---|---|
| 1 | 49% | 9,326 | 11,402 |
| 2 | 0% | 4,006 | 19,310 |
| 3 | 59% | 1,529 | 15,391 |
| 4 | 66% | 5,970 | 16,564 |

Failure 2 shows that takeover is not the main cost. Without a0, the largest site's quorum is farther away, the median rises to about 180 ms, and
the tail passes the deadline. The member machines were one of the second largest member and all three of a small one, whose clients
kept sending; 1,247 queries were unanswered.

With 2 billion identifiers, some holder nodes were still fetching the largest member's tables 20 s after it was covered, just before the run. Half of the
run's losses fell in its first 11 s.

## Fourth series: 0.4.0 against 0.3.0

Five 8-core aggregator machines and thirty 4-core member machines, with a small history. Runs took 12 s, and alternated on the same machines.
[Performance](earlier-releases.md#separate-machines) has the results of the release build; [congestion control](../design/congestion-control.md) has the steps to them.

Three machines were replaced first, because other tenants took 1.5 to 2.8 of their cores. Noise still decides the third digit: the same code
gave 0.9930 and 0.99998 at 17,000/s within ten minutes, and 0.9973 at 45,000/s just before 0.9990 at 60,000/s. The first of those was from a build with 16 code
generation units, which also gave 0.9957 at 45,000/s and 0.917 at 75,000/s; the 0.3.0 run before it gave 0.99945 and 0.954.

With a0 partitioned and then without power at 17,000/s, 0.3.0 lost 962 queries in 28 s, far fewer than in the third series. Its losses were spread over the run,
and the aggregators' steal just before it was 3.3 cores, against 2.0 before 0.4.0's run, so that pair does not isolate the takeover.

With three committees at 150,000/s, 3% of answers were late and almost none were refused as `overloaded`. The six 4-core load machines and the member machines were
not profiled, so the limit is not known. The history of 2 billion identifiers and an MTU of 1,500 were not run.

## Fifth series

The same layout, with commit abd3ae9; [performance](earlier-releases.md#separate-machines) has its figures. Each side used its own load generator, and so its own client. Six machines were replaced first, for stolen time. Another
cluster was given up, because its load generators were up to 90 ms late at 17,000/s. The fourth series, of 3ccb834, had quieter hosts, by 0.3.0's results:

| situation | fourth series | fifth |
|---|---|---|
| 17,000/s | 0.99993, 0.99998, 0.99954 | 0.99905, 0.99974, 0.99989 |
| 0.3.0 at that rate | 0.99945, 0.99998, 0.99737 | 0.957, 0.9974, 0.9970 |
| 45,000/s | 0.9969, 0.9973, 0.9975 | 0.975, 0.9979, 0.9986 |
| 0.3.0 at that rate | 0.954, 0.951, 0.964 | 0.890, 0.848, 0.9940 |
| 60,000/s; 75,000/s | 0.9990; 0.974 | not run; 0.969 |
| 0.1% packet loss | 0.99993 | 0.9993 |
| queries lost while an aggregator fails | 75 | 950 |
| three committees at 90,000 or 100,000/s; at 150,000/s | 0.9972; 0.957 | 0.900; 0.609 and 0.806 |
| 200 members at 6,000/s | 0.9927 | not run |
| 2 billion identifiers | not run; 0.9921 with a tracing build of bb5dcd5 | 0.9969 |

**The failure and the three committees are much worse, and the two commits did not alternate, so a regression is not ruled out.** In the failure, 103 and 813 queries were lost in two
seconds that were 3 s apart, as the partition and the power loss were. With three committees at 150,000/s, the six machines that were probed had over half of their cores idle, and no thread
above 62%, while the generator's lag reached 721 ms. The new generator raises its priority above the network tunnel's, which may be why it did worse than 0.3.0's.

A second run had two such failures. It lost about 1,500 queries a second for its first 8 s, starting 3.7 s before the first failure, just after the nodes with 2 billion identifiers
had been killed; that is unexplained. The second failure lost 29 queries in the second of the partition, 34 and **318 in the two that end with the power loss**, and 42 at the restart.
A partitioned machine's power cannot matter to the others, but links close after 3 s of silence. So the next trace should look at what a node does when those links close.

With 2 billion identifiers, all 40 members could be covered 244 and 251 s after the nodes started.
