# Wake-ups and cache misses

All runs here are `steady.toml` for 6 s on the shared 32-core build machine, with 5 to 15 cores of compilation beside
them, one run each. They show directions. [tuning](tuning.md) has each switch's own gain on a quiet machine.

## The problem

The unit costs predicted 550 us of CPU per query at 12,000/s. The first version took 1,626 us and saturated the machine
(baseline.md). Its profile was flat: curve arithmetic was under a fifth, and no other function reached 5%.

Wrong guesses, in order:

1. *Too many messages, from hedges or status broadcasts.* Counting frames showed what was designed: at 12,000/s,
   37,000 OPRF requests, 7,900 batch frames and 24,000 share frames a second.
2. *Migration between cores.* Pinning member nodes to 22 cores and aggregators to 10 gave 1,838 us against 1,880.
3. *Two threads are enough for an aggregator.* No verdicts at all: an evaluation takes 36 us here, not 20, and late
   replies made gateways ask all five servers.

A pointer chase found the cause. This virtual machine has, in effect, no last-level cache:

| working set, huge pages | 256 KiB | 1 MiB | 4 MiB | 64 MiB |
|---|---|---|---|---|
| latency of a load | 6 ns | 13 to 25 ns | 200 ns | 240 ns |

With 4 KiB pages and a loaded machine, a load in 256 MiB took 700 to 800 ns, and one `usleep` cost 45 us of CPU. With 125
processes, every wake-up fetches its code, its socket and its heap from memory. Cost therefore follows the number of
wake-ups and socket operations, hardly their size. The plaintext peer pays the same: 7,086 us per query here (peers.md).

## What was tried, at 12,000 queries/s

| change | CPU per query, us | kept |
|---|---|---|
| 10 ms batches, wake pacing of 1 ms (members) and 0.5 ms (aggregators) | 2,107 and 1,954 | yes |
| the same with huge pages for code, shares from four acceptors, and admission control | 1,880 and 1,910 | yes |
| the same with both link delays applied at the aggregator, two coordinators and adaptive intervals | 1,731 | yes, but two coordinators and four share senders only as switches (failure-detection.md) |
| the same without adaptive intervals | 1,788 | no |
| the same with each member's clients on one node (`queries.single_gateway`) | 1,538 | as a workload option |
| 40 ms batches and 8 ms pacing, as a bound | 1,450, at p50 189 ms | no |

The gain of huge code pages alone is within the noise of these runs, and was not measured separately.

*Pacing* is interrupt moderation for a thread: one that was woken again soon after going idle sleeps out the interval, and
then handles everything at once. It is adaptive because the best fixed interval is 1 ms or less for latency at 12,000/s,
and 3 ms at 24,000/s. How much a thread oversleeps is a free measure of how short of cores the machine is. The
defaults were then doubled, to 2 ms and 1 ms, growing up to threefold: on separate machines the packet rate limits first,
and no thread oversleeps (scale-runs.md).

*Link delays at the aggregator* removes an artefact, not a cost of the product: a member node woke once more for every
frame that it sent, to release it on time. No real network does that.

## The roofline on this machine

Curve arithmetic takes about 430 us per query under load: 200 at the gateway and 230 at three servers. At 48,000
queries/s that alone is 21 cores. Eleven frames and an HTTP exchange take about 650 us more at 24,000/s.

Not built:

- **Relaying** OPRF requests and shares through the nearest aggregator, whose peer links are batched anyway. It would cut
  the gateway's frames from 11 to 4, for an estimated 300 to 400 us. It adds two hops, about 17 ms, and near saturation
  the deadline is as scarce as the cores. Pacing the writes, below, was built instead.
- **Curve arithmetic on eight points at once** with IFMA, an estimated threefold gain (oprf.md). No maintained library
  has it, and the project writes no primitives.

## Wide networks

At round trips of 30 to 60 ms the seven hops alone take about 175 ms, so the batch interval, pacing and the 20 ms margin
decide whether k members fit. Sending a batch within 2 ms when a query has no time to spare was tried (8,000 queries/s, one
run each, on a day when this machine's host was busy): `verdict_fraction` went from 0.016 to 0.026, and CPU per query from
1,935 to 2,442 us. Turning pacing off as well gave 0.14. The rule also fires on a normal network under load, where more
batches make things worse, so it was reverted; it is in the commit "Batch urgent queries sooner, and route quiet gateways
to the nearest coordinator". Such a network needs fewer hops, not shorter waits.

## Fewer packets per query

At 24,000 queries/s the machine used 27.8 cores, 8.4 of them for curve arithmetic, and sent about 200,000 packets a second.
Kernel, Tokio, TLS and allocator time came to about 45 us per packet. Much of that does not depend on the rate: 4,000
queries/s with 1 ms of pacing already took 16 cores. On paper, at 36,000 queries/s, a relay saves 80,000 packets a second
for 23 ms, and longer waits on the direct links save 45,000 packets and 7,000 wake-ups for 20 ms. The second needs no new
failure handling, and it also bounds the packets of an aggregator on its own machine, so it was chosen.

| change | what it does |
|---|---|
| merged OPRF requests (f759d7e) | the identifiers that one wake-up of a gateway reads go into one request. From 2 to 8 elements, the curve time per identifier falls by 8% (oprf.md) |
| paced writes (d03ab3e) | a reply causes no write until an interval after its link's last one, and leaves with any other write. An idle link is not delayed |
| spare shares | acceptors beyond the nearest quorum pace their shares five times as long. They cost few packets, and need no failure detector: they are there at most 30 ms after the missing ones |
| a separate lock for OPRF quotas (5274d35) | aggregator threads made 15,000 `sched_yield` calls a second, presumably on the coordinator's lock. Not measured by itself |

The build machine was too noisy to rank these: one unchanged binary gave verdict fractions of 0.997 and 0.52 at 24,000/s,
twenty minutes apart. The rest of this entry is from the machine without IFMA, `steady.toml` for 5 s, one run per cell.
The first series (f2b4975) has admission off and fixed intervals: 5 ms at members, 2 ms at aggregators, 20 ms batches.

| change | CPU at 18,000/s, us | CPU at 26,000/s, us | verdict fraction there | p50 there, ms |
|---|---|---|---|---|
| none | 1,042 | 892 | 0.998 | 151 |
| members 8 ms | 859 | 861 | 0.99998 | 160 |
| aggregators 1 ms | 1,025 | 936 | 0.970 | 155 |
| aggregators 3.5 ms | 961 | 910 | 0.9994 | 153 |
| batches 30 ms | 973 | 863 | 0.995 | 156 |
| no successors | 924 | 910 | 0.998 | 153 |
| two coordinators | contended | 849 | 1.0 | 156 |
| 4 aggregator threads instead of 8 | 885 | 881 | 0.988 | 156 |

The runs without write pacing, and with twice as much, fell into a minute in which the host took an eighth of the cores.
**Write pacing therefore has no figure of its own.**

Wrong guesses:

- *Pinning each member node to one core keeps its cache warm.* It cost 985 us against 893, on the build machine.
- *`SCHED_BATCH` and a lower priority for members shorten the aggregators' waits.* Their wait for a core rose from 16.8 to
  17.7 thread-seconds per second.
- *One responder node for all coordinators, so that it handles several batches per wake-up.* 1,101 against 1,124 and 1,174 us
  at 12,000/s, and no gain at 30,000. Not kept.
- *The machine can be filled.* Verdicts start to fail when the nodes use about 25 of the 32 cores. Some 15% stays idle while
  dozens of threads are runnable, and each wait for a core is part of a query's latency.

## Intervals that follow the rate

Intervals first grew only with a thread's oversleep. By the time that shows, queues already cost the latency that the longer
interval was to spend. And the same rule held members at about 3 ms at the peak rate, where cores are plentiful.

| base intervals, ms | rule | p50 and CPU at 12,000/s | verdict fraction at 30,000/s |
|---|---|---|---|
| 2 and 1 | 6 times the oversleep, up to threefold | 132.1, 130.4 ms; 1,312, 1,220 us | 0.917, 0.992 |
| 2 and 1 | 10 times, up to fourfold | 134.7, 133.8 ms; 1,174, 1,124 us | 0.9993, 0.9998 |
| 1 and 0.5 | 10 times, up to sevenfold | 128.9 ms; 1,200 us | 0.9997 |
| 1 and 0.5 | fixed | 121.1 ms; 1,490 us | not run |
| **1.2 and 0.6** | the query rate above 14,000/s, or 10 times the oversleep above 0.35 ms; up to sixfold | 122.4 ms; 1,640 us | 0.981, 0.911, 0.9993, with the admission rules of [overload](../design/overload.md) in development |

This is a real trade-off, and the default takes the latency. At the peak rate it costs about 40% more CPU time than the
second row, which is six cores over 125 machines, and returns 11 ms that a failover can use. `member_wake_interval_us = 2000`
and `aggregator_wake_interval_us = 1000` go the other way. The highest rate is not shown to differ.

The rule has a second cost, found in the final measurements. `hot-queries.toml` raises the committee's rate to 22,000, so the
other queries' p99.9 rose from 151 to 183 ms. With the longer base intervals it had risen from 170 to 173. Whether the cores
would carry that workload at short intervals was not tried; if so, cached identifiers should count for less in the rate.

## An idle cluster with standby tables

Each held version woke the query thread only to store a pointer. A step now takes the latest holdings or cover plan itself.
These are cores used by 40 members of 3 nodes and 5 aggregators, from each thread's `schedstat`, in release builds on a busy machine.
"After" also has one worker thread per aggregator instead of 8.

| threads | 0.2.0, 3 runs | before, 2 runs | after, 4 runs |
|---|---|---|---|
| members' standby | | 0.24 | 0.23 to 0.29 |
| aggregators' standby | | 0.13 to 0.14 | 0.14 to 0.18 |
| members' query path | 0.13 to 0.21 | 0.21 to 0.23 | 0.18 to 0.21 |
| aggregators' query path | 0.15 to 0.29 | 0.20 | 0.12 to 0.18 |
| stores | 0.14 to 0.22 | 0.16 to 0.18 | 0.18 to 0.24 |
| all | 0.43, 0.54, 0.73 | 1.01, 0.97 | 0.91, 1.04, 0.93, 1.04 |

Wake-ups of the members' query threads fell from 2,900 to 1,600 a second, but the total is within the noise. The removed ones
followed other work at once, so they were probably cheap. The difference from 0.2.0 is publishing itself: a version per owner and an
inventory per node, every second. Its profile has no function above 5%.
