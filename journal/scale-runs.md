# Runs on separate machines

Every run is listed, in order. Each is a single run, so differences of a few hundredths of a percent are noise. The
checker recomputed every final answer.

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
