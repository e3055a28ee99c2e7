# Hedging and failure detection

## Member nodes

A stalled scorer is found only by a missing response. With 4% node stalls, and about 15% of each stall passing before it
is noticed, leaving those batches unhedged would cost 0.4 responders of a margin of 0.2 (arithmetic).

- The timeout is the median plus three times the distance to the 88th percentile of the last 64 samples. A moving average
  was rejected on paper: the end of an 800 ms stall delivers 80 late samples at once. Late samples count once per 25 ms.
- A node is stalled only if no *later* request has been answered. Otherwise each slow sample in the log-normal tail would
  hedge every batch in flight at that node. Measured: 7,700 batch frames a second for 191 batches and 38 members, 6% extra.
- A hedge asks two nodes, so that a stall of a whole member shows after one hedge instead of two.

tuning.md compares hedging with always asking two replicas, and the adaptive cut-off with a fixed one.

## Coordinators

A gateway with 30 queries/s cannot notice a failure quickly, and heartbeats to 120 gateways every 10 ms would cost more
than the queries. So only aggregators exchange fast heartbeats, and tell all gateways when their suspicions change. While
the committee is idle, heartbeats slow to 100 ms.

The first timeout was twice the longest recent gap between heartbeats. On 129 virtual machines, a power loss then lost 865
queries, about all that the coordinator held: on such machines the gap reaches tens of milliseconds. The factor is now
1.25. A false alarm used to be expensive, because its hedges preempted a coordinator that was about to finish. Now the
second coordinator preempts only if it still suspects someone when it prepares.

A silent failure still loses queries, by arithmetic about 65 ms of that coordinator's traffic. The news takes about 57 ms
to reach a gateway and the second attempt about 75 ms, so a query older than 60 ms at the failure cannot be saved.

| option | estimated loss | cost | outcome |
|---|---|---|---|
| gateways hedge on the peers' word | 65 ms of traffic | none in normal operation | chosen |
| a peer takes over from the prepares, which would carry the tokens | 45 ms | larger prepares | built later, in another form (takeover.md) |
| members send their scores to a standby too | 25 ms | 50% more batch frames | not built |

None reaches 99.99% on `faults.toml`, which allows 150 lost queries in all. Its two kills of member nodes alone make about
130 late at the peak rate (44 measured at 4,000/s), because their clients must start again.

## All coordinators and all share senders

To save CPU time, the defaults were for a while two preferred coordinators and shares from four acceptors. The guess was
that this changes only the variance of the loss. It was wrong: `faults.toml` gave 0.9980 and 0.9985, and its partition of
two aggregators alone lost 1,100 to 1,400 queries. Seven such partitions at 3,000 queries/s, one run each on the build
machine, with the same targets:

| coordinators | share senders | queries lost | p50, ms | CPU per query, us |
|---|---|---|---|---|
| 2 | 4 | 2,053 | 159 | 4,332 |
| 2 | 5 | 1,641 | 157 | 4,308 |
| 5 | 5 | 972 | 152 | 4,401 |

Asking again for missing shares comes too late, and the nearest coordinator leaves more time for a second attempt. Both
savings are now off by default, except that two coordinators remain above 80 members: batch frames grow with members
times coordinators, and 200 members already take 23 cores with two. The threshold itself was not measured. That also made a special route for quiet gateways (e145e8d) unnecessary.

## Recovery pages

While two aggregators recovered from empty disks, about 1,400 queries were late in five seconds at 9,000/s on a loaded
machine. All three sources were needed for every vote, and each page made one of them read up to three buckets. A page is
now one busy bucket. A restarted member node also refused 27 queries because it listened before its links were up; it
now waits for them for up to a second.

## The full fault workload after the change of defaults

One run of `faults.toml` with seed 3 did not confirm the gain of all coordinators and share senders. It gave 0.99658 at
406b24d, against 0.99851 at f70e431. Aggregator faults lost 1,700 queries against 2,010, but the two restarts of member
nodes lost 3,300 against 21. Its cores also waited 34 s for the host, against 3 s, so the defaults' extra CPU time and the
contention are not separated. Alternating runs on one machine would settle it.
