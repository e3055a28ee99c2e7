# Aggregators that lose CPU time

## Problem

With `scripts/measure_noise.py`, five aggregators that each lose 25% of their time in pauses of 2 to 20 ms gave .986 verdicts and .64 complete ones at 12,000 queries/s. The targets are .999 and .95.
One aggregator that loses 55% gave .986 and .85 at 17,000/s. By calculation a pause costs about 2 ms at each of five passages, but the median rose by 27 ms.

All real runs here used 26 Xeon cores beside builds, and the `fast` profile with the [hop trace's prototype](../design/hop-trace.md#the-prototype). Each row is one run.

## Where the time went

The trace was written for this question. Milliseconds of the typical query, with seed 11:

| segment | `peak` | `slow-aggregators` |
|---|---|---|
| links and scoring delay | 112.6 | 107.9 |
| from a frame's due arrival to its decoding, in seven hops | 7.3 | 32.0 |
| batch wait | 5.2 | 6.8 |
| jobs, their handovers between threads, and the sync | 1.5 | 2.4 |
| wait for promises | 0.1 | 0.0 |
| the rest | 9.3 | 14.1 |
| total | 136.0 | 163.2 |

**Nearly every suspect was innocent.** Only 1.1% of the queries were scored twice, no prepare was on the critical path, and handovers grew by under 1 ms.

The calculation had counted too few passages. A local cluster injects both delays of a member's link at the aggregator, so a pause also holds the frames that are "on the wire". A passage meets the pause up to three times: when the
socket is read, when the inbound delay ends, and when the outbound one does. That makes about twelve waits of 2 ms. The simulator's `slow-aggregators` gave a median of 134 ms and .975 complete, and 149 ms and .87 with
a temporary patch that held frames in the same way and asked no spare server. The injection was left as it is, since the targets were set with it.

Two faults of the product remained:

- **A pause was nearly invisible in the reported delay.** That is the least excess of the last round trips to the peers, and the step that ends a pause reads the newest heartbeat last. The node with 55% still coordinated 11% of the queries, and gave the last OPRF reply for 46%.
- **The spare OPRF server was off when it was needed.** 94% of the requests asked only three servers, because pauses looked like a queue and the cores counted as scarce.

## Changes

**The delay includes the lateness of the heartbeat timer,** weighted by time. It is about 2 ms on a quiet node, 6 ms at 25% and 10 ms at 55%. It costs no message.

| `slow-aggregator` | verdicts | complete | its share as coordinator | as last OPRF server | as last acceptor |
|---|---|---|---|---|---|
| before | .9856 | .851 | 11% | 46% | 13% |
| this change alone, same seed | .9998 | .951 | 0.03% | 5% | 7% |
| with the other changes of that day, seed 16 | 1 | .998 | | | |

Where all five are equally noisy it spreads the queries further, which cost the simulator 1 ms and one point of completeness.

**The spare is asked on scarce cores too, if the t-th shortest delay is 4 ms or more.** Its own limit is now relative to that delay. One run switched the number of spares every 300 ms:

| spares | lost | incomplete |
|---|---|---|
| none | 1.10% | 41% |
| one (chosen) | 0.34% | 32% |
| two | 0.45% | 29% |

A later run with the [earlier covers](../../crates/protocol/README.md#collecting-answers) had 11% incomplete with either one or two. A spare adds a third to the OPRF's frames and to the servers' curve time while the noise lasts, and nothing at quiet times.
The other condition for a spare, that no queue stands, was corrected with the admission controller.

## What gained nothing

| option | result |
|---|---|
| an opening margin of 36, 40 or 48 ms instead of 32, chosen by query ID within one run | 0.59, 0.60 and 0.59% lost instead of 0.72; 32, 36 and 41% incomplete instead of 27. The simulator had promised .9998 verdicts at 40 ms. |
| no slack for any share | 0.64% lost instead of 0.61, and the same completeness |
| a slack of 20 ms instead of 8, to save packets | simulated: the same frames per query, and 3 ms more near capacity |
| a third of the delay's weight in routing, and no wider spread | links 1.2 ms shorter, and no change in the outcomes |
| ranking coordinators by their farthest member | simulated: no change |
| suspicion after twice the longest gap | simulated: no change |
| a link counts as silent after at least 30 ms | simulated: a third of the resubmissions, and no more verdicts |

## What stands in the way

With all changes of that day, two runs gave .9961 and .9967 verdicts, and .89 and .87 complete ones. **Both targets are missed.** The traced run had five OPRF servers in half of its time, and a stall of the shared disk.

Quorums hide a pause of an OPRF server or an acceptor, but a query has one coordinator, and meets its pauses about seven times. Lost queries had waited 16 ms in hop 3 and 9 ms for their batch, against 4 and 5 ms for the typical one, and
incomplete ones 9 and 8 ms. Such a query often lacks k members at its cut-off, so no margin saves it. Only a second coordinator would, and [that](backup-coordinator.md) doubles the batch frames, which are scarce on separate machines.

## On scarce cores

Slower machines lose 3 to 4% of these queries to timeouts, and the cut-off was suspected of leaving the opening too little time. One run on 14 cores had 1.4% timeouts and 2.0% refusals. It chose the longest margin by query ID,
and switched the spare server every 600 ms. *Lost* includes the refusals of forwarded queries.

| variant | lost | incomplete |
|---|---|---|
| a margin of up to 32 ms (kept) | 2.63% | 30% |
| 40 ms | 2.26% | 42% |
| 48 ms | 2.25% | 51% |
| 56 ms | 2.26% | 55% |
| no spare server | 2.7% | 48% |
| a spare server (kept) | 2.0% | 41% |

So the margin explains about a quarter of the timeouts, and each verdict that 40 ms saves makes over 30 others incomplete. The other lost queries reached their batch after 100 to 120 ms, and closed with k members well after their cut-off.
They had waited 11 ms in hop 1, 13 in hop 3, 13 for their batch and 12 in hop 5. An immediate batch for such a query was not tried, since it adds batches on cores that are already scarce.

## Failures

A run had the events of `faults.toml` within 29 s, without its burst and its last kill, and lost 588 of 348,000 queries. One ID in four was traced:

| cause | traced losses |
|---|---|
| all five acceptors' syncs stalled for about 80 ms on the machine's one disk | about 120 |
| two aggregators killed | 14 |
| one paused | 10 |
| two isolated | 1 |
| one killed | 0 |
| member nodes that stalled or were killed | 4 |

A successor still needs about 20 ms to notice, 40 ms for k members and 33 ms for the opening. Most queries that a failure lost got their third share after 195 to 206 ms. In a local cluster, an accept that the failed node
has already sent is also lost while its injected delay lasts.

In an earlier run, half of the losses were verdicts that the uplink node had after 184 to 193 ms, when the forwarding node had just refused them. That rule has since been removed.

The same events with the later changes of that day and another seed gave .99962. The four failures of aggregators lost 19 queries together. But 105 were lost in the three seconds after the two aggregators with empty disks had
restarted, 42 of them as `overloaded`, and 9 answers of running nodes were late. The first run had its 5 late answers in the same second. The cause was not found. **The whole of `faults.toml` was not run for this entry.**

With the lower ordinary latency, two silent coordinators again lose no more simulated queries than in 0.3.0, on 192 seeds. That test is no longer an expected failure. No change was measured on it alone.
