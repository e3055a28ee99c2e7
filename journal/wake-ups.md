# Wake-ups and cache misses

All runs here are `steady.toml` for 6 s on the shared 32-core build machine, with 5 to 15 cores of compilation beside
them, one run each. They show directions. tuning.md has each switch's own gain on a quiet machine.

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
  the deadline is as scarce as the cores. It is the next thing to try.
- **Curve arithmetic on eight points at once** with IFMA, an estimated threefold gain (oprf.md). No maintained library
  has it, and the project writes no primitives.

## Wide networks

At round trips of 30 to 60 ms the seven hops alone take about 175 ms, so the batch interval, pacing and the 20 ms margin
decide whether k members fit. Sending a batch within 2 ms when a query has no time to spare was tried (8,000 queries/s, one
run each, on a day when this machine's host was busy): `verdict_fraction` went from 0.016 to 0.026, and CPU per query from
1,935 to 2,442 us. Turning pacing off as well gave 0.14. The rule also fires on a normal network under load, where more
batches make things worse, so it was reverted; it is in the commit "Batch urgent queries sooner, and route quiet gateways
to the nearest coordinator". Such a network needs fewer hops, not shorter waits.
