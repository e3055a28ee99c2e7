# Which waits and hedges pay

Unless noted, figures are from the simulator's `--example load` with the delays of `peak.toml`, 8 to 24 topologies and
2,000 queries/s. It has no CPU time, so a cluster adds its wake-ups.

## Median latency

The delays alone give 111 ms, and the protocol gave 117.7. About 5 ms is the wait for a batch. The rest is the slowest of 38 members.

| change | p50 | p99.9 | responders | batch frames/s |
|---|---|---|---|---|
| wait for hedges until the cut-off | 117.7 | 168.7 | 34.84 | 15,900 |
| wait 20 ms beyond the usual end (chosen) | 115.5 | 148.5 | 34.46 | 15,500 |
| 10 ms | 114.9 | 146.3 | 34.33 | 15,200 |
| 10 ms, and a batch interval of 5 ms | 112.4 | 142.6 | 34.37 | 25,300 |
| 10 ms, and two nodes of every member | 111.7 | 142.1 | 34.88 | 28,900 |
| 20 ms, and two nodes of members within 2 ms of the 90th percentile | 113.0 | 146.5 | 34.55 | 17,500 |
| the same within 6 ms | 112.4 | 146.6 | 34.68 | 19,500 |

Asking the slowest sixth twice gains as much as halving the interval, for a fifth of the frames. It also makes up for far
members' hedges being the ones that come too late. It stops while threads or links queue. On a short network a batch
still waits for hedges until 65 ms before the cut-off.

| | p50 before | after | responders before | after |
|---|---|---|---|---|
| all aggregators up | 117.8 | 113.3 | 34.72 | 34.46 |
| two down | 133.1 | 129.3 | 34.54 | 34.44 |
| 50 queries/s, where sparse batches go to two nodes | 118.8 | 109.7 | 38.41 | 38.21 |

With two aggregators down the OPRF and the opening need all three others, so 125 ms is out of reach without dropping far
members. One cluster run of `quiet.toml` gave 117.4 ms and 38.39 responders.

## Hedges under common lateness

Once a network queues, every member looks late at once (scale-runs.md). Timeouts now follow the delay that two thirds of all
responses share, and a token bucket allows one hedge in eight requests after a burst. When every link suddenly becomes 10 ms slower,
batch frames rose from 15,500 to 24,800 a second before, and stay at 16,600 now. OPRF requests per query rose from 3.43 to 3.62:
a hedge now asks two servers, and gateways with 17 queries/s stay within their burst. The bucket binds only at busy ones.

Above 80 members the batch interval grows in proportion, and all five aggregators coordinate. For 200 members that is the
same 40,000 frames a second as two coordinators at 10 ms, but 8,000 from each machine instead of 20,000. This is arithmetic.

## The margin of the cut-off

The fixed 11 ms for syncs and jitter lost every query that closed at its cut-off on a busy machine, where the opening took
40 ms at the median against a calculated 27. Shares now echo the time of the accept, and the gateway keeps the mean excess
plus four deviations. A timeout counts as the largest margin, 50 ms. Counting it as unbounded drove the estimate above 200 ms.

## Wide networks

| round trips, ms | simulated, before | after |
|---|---|---|
| 20 to 50 | 1.0 | |
| 25 to 55 | 0.99975 | 1.0 |
| 27 to 57 | | 0.9989 |
| 30 to 60 | 0.935 | 0.978 |

Halving the batch interval for a query that would miss k members gives 0.946 to 0.978 by itself. [wake-ups](wake-ups.md) rejected such a
rule because it fires under load too; this one is off while threads wait, or members answer 6 ms slower than at their best.
Choosing the route by the time to k members gained nothing (0.9765 against 0.9776), and was dropped.

In a cluster on a contended host, one run each. "Before" also lacks other changes of the same day, such as held writes.

| round trips, ms | queries/s | verdicts before | after | responders before | after | late before | after |
|---|---|---|---|---|---|---|---|
| 10 to 40 | 12,000 | 0.9968 | 1.0 | 34.4 | 34.2 | 100 | 0 |
| 20 to 50 | 12,000 | 0.755 | 0.893 | 27.9 | 24.6 | 1,883 | 352 |
| 30 to 60 | 12,000 | 0.283 | **0.090** | 22.1 | 20.7 | 418 | 549 |
| 20 to 50 | 2,000 | 1.0 | 1.0 | 33.2 | 34.9 | 0 | 0 |
| 30 to 60 | 2,000 | 0.672 | 0.774 | 22.4 | 22.0 | 0 | 6 |

The range for 99.9% has not measurably widened in a cluster. At 30 to 60 ms the median query sits at the timeout, so a few
milliseconds decide. CPU time there rose by 8% and 30%; the shorter interval, and closing after every response once k
is in doubt, are the suspects. The worse result at 12,000 queries/s is not explained.
