# Moving work away from a slow member node

## Problem

On separate machines the largest member had up to 79% of all losses, each time with one of its three machines about 60% stolen. Siblings compared only their
least round trips, which pauses do not change. They left an uplink node only after 30 ms of silence, so a node with many short pauses kept the role, or lost and regained it.
A slow node served its own queries, and coordinators kept sending it their batches.

Real runs below are situations of `scripts/measure_noise.py`, for 8 s on 26 Xeon cores with IFMA, in a build without LTO, while builds ran on 6 others. **Each figure is one run.** None had a violation.
*Plain clients* are the load generator with a temporary switch that disables its choice of nodes.

## The measure

| option | result |
|---|---|
| the kernel's steal counter | Not built. A guest need not see it, and it misses a stopped or throttled process. |
| the mean round trip of pings alone | Not built. Ten correlated samples a second give a standard error of about 2 ms, by calculation, for a difference of under 4. |
| **the mean lateness of a timer every 25 ms** | Chosen. A loss of 55% in pauses of 2 to 20 ms gives 3.7 ms, and one of 15% gives 1. It needs no packet, and an idle node uses its ping timer. |
| **and a third of the mean delay that all of a node's pings share** | Added after a trace on separate machines showed one node's frames waiting 27 to 39 ms. A timer does not wait for a stolen network thread. Only the simulator has tested this. |

The larger of the two is the node's *input wait*. A query's time through a node is two round trips to a quorum, the link to that node, and 12 times that wait. A node is slow if this exceeds another's by a quarter of the
spare time, and by the other's wait once more. It then ranks last for 10 s. The uplink node is the lowest one that is not held down, or else the one that was slow longest ago.
It says so in its pings, and coordinators prefer it. A slow node forwards its own queries too, unless they are so many that they explain its wait.

**A wrong guess.** The first version compared the newest statuses. When an overload began at all nodes, the first to report it looked slow beside its siblings' statuses from before.
Roles moved everywhere, and twice the capacity of four simulated cores left 1,702 to 3,614 verdicts in four seeds, against 3,903 to 4,413. A wait now counts only against a status that is at least as new: 3,906 to 4,395.

**A second one.** A long pause first gave up to four samples of 50 ms. At 70,000 queries/s, single stalls and the uplink node's own load then marked nodes as slow 198 times in one run, and
half of the forwarded queries left node 0. That run gave 46,900 verdicts/s, and one without any marks 52,700. A pause now gives one sample of at most 25 ms, and no work moves to a node whose
cores are saturated. That left 21 marks. Its rate, 39,800, shows nothing either way: the build had other changes too.

Where every node loses 15% in pauses of up to 50 ms, estimates still differ by chance, and a run had about 200 marks. The timer's mean has since been taken over 64 samples instead of 32.

## The deadline of a forwarded query

The uplink node gave a query the whole deadline from when it read it. Its own pause therefore moved the cut-off past the forwarder's deadline, and the forwarder
refused 10 ms early on contended cores. With pausing aggregators, forwarders timed out on 1,497 queries in one run, while the serving nodes lost only 1,014 of all queries.
Statuses now give each node its siblings' clocks, and a query carries its deadline. Two special margins went.

## Silence

The silence after which a sibling takes its queries back grows with the input wait of either node, from 30 to 60 ms, and no longer with the contention. The sibling returns after 1 s, where it waited 10 s on idle cores and 0.5 s on contended ones.
On separate machines, 38% of the queries had been forwarded instead of about 65%, and each further gateway adds packets at every aggregator.

| `slow-nodes` with pauses of up to 50 ms, before the new admission | forwarded | timeouts | `overloaded` | late | CPU, µs |
|---|---|---|---|---|---|
| 10 s, and no marks | 18% | 10,174 | 1,279 | 5,005 | 1,138 |
| 10 s | 20% | 11,316 | 644 | 5,766 | 1,192 |
| **1 s** | 62% | 11,126 | 5,749 | 4,781 | 1,120 |
| 1 s, and a deadline that is earlier by four times the input wait | 58% | 16,555 | 1,155 | 4,565 | 1,131 |

**On loopback the shorter time shows no gain,** and that run had more refusals. It was chosen for the packets, which were not measured on separate machines. The earlier deadline was dropped: it lost far more verdicts than it saved late answers.

## What forwarding costs

| | median, ms | 90% | 99% |
|---|---|---|---|
| the forwarder's time less the uplink node's, with pausing aggregators only | 2.6 | 4.4 | 5.7 |
| the same in `slow-nodes` at 17,000/s | 3.6 | 12.8 | 24.6 |

Without any forwarding, that second situation took 853 µs for each query instead of 713, and its median was 167 ms instead of 162. It gave .992 verdicts against .989, but the forwarders still refused early then. Forwarding stays.

The timer costs a node with little traffic up to 40 wake-ups a second, or by calculation 0.15 cores for 40 members, and an idle node none. Each ping to a sibling has about 15 more bytes, a forwarded query 5, and a ping to an aggregator 1.

## Results

| plain clients | verdicts | complete | late |
|---|---|---|---|
| `slow-uplinks`, the timer switched off | .9994 | .989 | 7 |
| with the timer | .9990 | .984 | 13 |
| and batches that follow the role, without the margin for long steps | 1 | .998 | 0 |
| the same without those batches; all losses in one second, at every member | .9944 | .994 | 15 |
| the third row with nodes m00-1 and m03-2 losing 55%, at 30,000/s | .9998 | .988 | 50 |

In the second row the healthy nodes lost nothing, but the slow ones refused forwarded queries after 83 to 153 ms: two pauses in consecutive steps looked like long steps. The admission controller no longer does that.
What remains at a slow node is its own wait before it reads a request and before it answers. Only a client can avoid those.

Commit ef38aab0 also has the new admission, covers and pacing, so the next table is not this change's own gain. Each row has its own seed, and the old build ran first.

| 17,000 queries/s | before: verdicts | complete | CPU, µs | ef38aab0: verdicts | complete | CPU, µs |
|---|---|---|---|---|---|---|
| `slow-uplinks` | .9993 | .998 | 629 | 1 | .9998 | 748 |
| `slow-uplinks` | .9972 | .966 | 693 | .99993 | .9999 | 762 |
| `slow-uplinks`, plain clients | | | | .99995 | .9999 | 646 |
| nodes m00-1 and m03-2 lose 55% | .9995 | .985 | 573 | .99993 | .9991 | 749 |

In `slow-nodes`, that commit gave .9993 verdicts and .946 complete, and 4 of 54,888 forwarded queries went to another node than node 0. Separate machines have not run it.

## Hops 1 and 2

A trace showed nothing to take off their critical path. Blinding takes 0.1 ms, since blinds are precomputed, and finalizing 0.3 ms, both with their handovers. The prepare already runs beside the scoring, and no query waited for it.
The rest above the links is the wait of frames and steps, and the servers' pauses.
