# Overload on shared cores

## Problem

At twice its capacity the system should keep 90% of its best verdict rate, and refuse the rest in time. An earlier run had given 54% verdicts slightly above the capacity, which looked like a collapse.

## Measurements

`steady.toml` without events, with 100,000 identifiers, on 12 or 16 virtual cores that the generator shared. Each figure is **one run** of 4 or 5 s in an optimized build without LTO.
Builds and tests used the host's other cores. Runs in which the nodes got under 9 of their 16 cores gave almost no verdict, with either controller, and are left out.

| code | cores | queries/s | verdicts/s | complete | timeouts, of all queries | late |
|---|---|---|---|---|---|---|
| before ticks | 12 | 10,000 | 7,668 | 50% | 8.6% | 0.07% |
| | | 14,000 | 7,551 | 40% | 5.3% | 0.20% |
| | | 18,000 | 7,221 | 37% | 4.6% | 0.23% |
| | | 30,000 | 6,085 | 33% | 3.2% | 0.04% |
| with the rotation | 16 | 22,000 | 21,968 | 75% | 0.4% | 0.16% |
| | | 26,000 | 21,543; 10,257 | 44%; 39% | 8.3%; 24% | 0.27%; 33% |
| | | 42,000 | 21,420 | 39% | 2.9% | 0.07% |

The second run at 26,000/s lost cores to other work while it ran.

The verdict fraction falls, but the verdict *rate* holds: 97% of the best at 1.9 times that rate. What misses the target is its quality. The controller settles where 5 to 14% of the admitted queries time out, over half of the verdicts
are incomplete, and up to 0.3% of the answers are late. The likely cause is that threads wait for cores at random, which the least delay of 40 ms hardly shows, so windows shrink only after timeouts.

Refusals and the generator use the same cores, which is why the rate on 12 cores falls by a fifth at four times the capacity.

## A stricter window (not merged)

| change | in `timing/congestion` |
|---|---|
| A | no growth while over 2% of the queries time out; `TIMEOUT_GAIN` of 0.3, at any headroom |
| B | `usual_size` without `SURGE_FACTOR` and `RATE_NOISE`; 120 gateways' noise terms add up to 7,200 queries/s |
| C | timeouts start a window from 0.3 times the target delay |
| D | `MAX_PROBE_GROWTH` of 1% after the slow start |

| changes | at 26,000 or 27,000/s: verdicts/s, complete, late answers | at 42,000 or 44,000/s |
|---|---|---|
| none | 21,543, 44%, 345 | 21,420, 39%, 155 |
| A, B | 17,096, 46%, 811 | 18,221, 69%, 1 |
| A, B, C | 23,021, 78%, 509 | 25,528, 69%, 3 |
| A, B, D | 23,188, 74%, 47 | 22,280, 52%, 145 |
| A, B, C, D | 22,527, 76%, 10 | 22,815, 66%, 2 |

Together they nearly double the complete verdicts, and end most late answers. They were not merged because they refuse queries that the system could serve:

- With D, the window of a cold start at 22,000/s still refused 13% in the third to sixth second.
- With A, B and C, the simulator's `slow-disks` refused 0.55% and `after-burst` 0.07%, where its tests allow none. With A, and C at 0.6, each still refused 0.02%.

The next step is to apply them only while a node's own threads wait for cores, which `Pacing` already measures. Separate machines would then behave as today. It needs a quiet host.

The simulator cannot tune this. Its 28 shared cores served 66,000 queries/s with 11 of them, and 99.98% complete.
