# Takeover, and the retry of a failed gateway's queries

## Problem

`faults.toml` allows 150 lost queries, and lost thousands. The news of a silent coordinator took 57 ms to reach a gateway,
and the second attempt 75 ms, so every query older than 60 ms was lost (failure-detection.md).

Cluster runs give one failure in 20 s and much noise, so the simulator got a mode with realistic delays
(`--example load`). Losses below are in milliseconds of the whole consortium's traffic: at the peak, 1 ms is 12 queries.
As in a local cluster, frames that a failed node still had on their way are lost with it. A jitter of 6 ms stands for
busy nodes; it raises the median latency by about 16 ms.

[Heuristics](../measurements/heuristics.md) has later measurements, after which late preemption and the hedge on one successor's suspicion were deleted.

## Design

The gateway names two successors, and the coordinator sends each a copy of the query. The first working successor starts
a second attempt when it suspects the coordinator.

| option | outcome |
|---|---|
| tokens in the prepare | rejected on paper: every acceptor would decode them, and they would leave only with the batch |
| the gateway sends the copy | rejected on paper: one more frame per query on the most expensive link |
| a separate message to the two successors, with the next heartbeat or batch | chosen |
| members send their scores to a standby too | not built: 50% more batch frames |

A successor appends copies and accepted keys to a log, and matches them only after a failure. It also takes over queries
whose accept it saw in the last 25 ms, since that accept may have missed a quorum. The copies reveal nothing new: they
are sealed, and every acceptor could already derive a query's labels.

## Simulated losses

16 topologies, 1,500 queries/s, 800 ms. "Before" is the commit "Simulate open-loop traffic over realistic delays".

| failure | before | after |
|---|---|---|
| one aggregator killed | 1.46 | 0 |
| two killed | 2.67 | 0.46 |
| one silent | 9.79 | 0.08 |
| two silent | 22.62 | 0.54 |
| the same with `successor_count = 0` | | 9.00 |
| one silent for 40 ms | 0.75 | 0.04 |
| one silent, jitter 6 ms | 14.21 | 2.42 |
| two silent, jitter 6 ms | 45.29 | 8.79 |

What remains with busy nodes is mostly queries aged 100 to 120 ms, whose accept was about to leave: a second scoring and an
opening over all three survivors do not fit. Every millisecond of ordinary latency therefore counts twice.

**A wrong measurement.** The first runs began to measure 75 ms before the failure, and so missed exactly those queries. They
showed only young ones: in their OPRF, or submitted but not yet copied. For those, with two silent and jitter 6, from 4.94:

| change | loss |
|---|---|
| a rescued batch's cut-off 30 ms earlier instead of 15 | 4.47 |
| take over up to 30 ms past the cut-off instead of 12 | 4.47 |
| prepare 9 ms earlier | 4.44 |
| least suspicion timeout 8 ms instead of 12 | 3.22 |
| 25, 20, 3 and 10 ms for these; copies with each heartbeat; hedging on the successor's word alone; an OPRF hedge to two servers, after the mean delay plus four deviations | 1.69 |

The last row's changes were not measured separately.

## False alarms

A takeover prepares as late as scoring allows, and preempts only if the alarm still stands. Two things went wrong:

- **A livelock,** which hedges could cause before too. Two coordinators that did not preempt split the acceptors, and each gave
  up its attempt before its farthest promise arrived. A blocked attempt now waits for every working acceptor, and a tie preempts.
- **Amplification.** Every hedge started a batch within 2 ms, to two nodes of each member. One delay of all links then
  raised batch frames by 39%. Only a takeover does that now, once; hedges get a 4 ms interval, and only if the receiver suspects too.

On a saturated machine the committee's suspicions changed 377 times in about 25 s. The longest gap now decays in 5 s instead of
1.3, and a later run had 143 changes, but at 5,000 queries/s instead of 12,000.

## A killed gateway

Its clients resend to a sibling, which needed an OPRF, hop 3, phase 1 and an opening: 90 ms. With a third of the nodes of 19 members killed:

| | loss |
|---|---|
| no help | 3.12 |
| the coordinator repeats the accept when the retry reaches it | 2.21 |
| it repeats accepts for the siblings every 20 ms after the disconnect | 0.21 |

The second fails, presumably, where the sibling picks another coordinator. It was not committed.

## In a cluster

One 32-core machine with a contended host, one run each. The 17 s have a pause of one aggregator, a partition of two, a
pause of two, a kill of five member nodes and a kill of two aggregators. "Before" also lacks other changes of the same day.

| queries/s | nodes | lost in each event | in all | p50, ms |
|---|---|---|---|---|
| 4,000, no wake pacing | before | 50, 161, 183, 3, 57 | 454 | 136 |
| | `successor_count = 0` | 49, 81, 114, 0, 23 | 267 | 136 |
| | default | 17, 29, 29, 0, 16 | 91 | 132 |
| 5,000 | before | 119, 230, 287, 7, 55 | 698 | 151 |
| | default | 15, 68, 403, 0, 33 | 519 | 146 |
| | default, again | 30, 74, 91, 0, 38 | 233 | 145 |

At 12,000 queries/s that host was saturated between the events too (0.953 and 0.976). Scaled to the peak, even the best row
loses about 200 queries in the events of `faults.toml`, so 99.99% needs a median near 125 ms. The copies cost about 200 bytes per query.

The gateway's timeout stayed at 191 ms. Many lost queries had two of three shares by then, but answers already took up to 199 ms.
