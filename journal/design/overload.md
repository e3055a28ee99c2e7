# Overload control

Runs are `steady.toml` for 6 to 8 s, one each. The local ones shared the machine with builds, where about 14,000
queries/s was the highest sustained rate.

| design | offered | verdicts in time | late |
|---|---|---|---|
| none (baseline, quiet machine) | 24,000/s | 0 | all |
| limit in flight when the wait for a thread exceeds 12 ms (fc29a7f; quiet machine) | 32,000 and 40,000/s | 3,000/s | half |
| the same, local | 40,000/s | 460/s | 52% |
| the same with a 6 ms target | 40,000/s | 4,600/s | 30% |
| the wait exceeds 12 ms, or 2 ms while queries finish overdue (chosen) | 36,000/s | 14,400/s | 2.6% |

The first guess was that one queue, at the aggregators, would show the overload. On a saturated machine no queue is long.
The mean wait was 10 ms at aggregators and 6 ms at gateways, below the target, but a query waits for a core about sixteen
times. At the highest sustained rate the same figures were 1.5 and 2 ms, too close to an idle machine's timer rounding to
serve as a target on their own.

Rejected on paper:

- *OPRF latency over the least round trip.* It covers both ends, but cannot tell a queue from a link that has become
  slower, and would throttle a distant gateway for as long as it remembers the old minimum.
- *Timeouts alone.* A coordinator's failure or a slow disk causes timeouts that refusing queries does not cure.

The chosen rule needs both kinds of evidence. An overdue query is a clean signal because the cut-off bounds latency on any
network unless something queues. The limit rises by one per 120 ms: with 120 gateways, one per 40 ms would overshoot by a
third before the feedback arrives.

The limit is on queries in flight rather than on their rate, because a lower limit stops admissions at once, and equal
limits are a fair share without any coordination.

## Telling a surge from a disturbance

One waiting time of 150 ms was wrong in both directions. A burst flooded the machine before anything was refused, and a short
stall of the shared disk was followed by refusals. Near the highest rate admission itself was the limit: at 30,000
queries/s, two runs gave 0.9993 and 0.9998 with it and one gave 0.99999 without.

A gateway now compares its arrivals with its recent rate, in a leaky bucket. After a surge 35 ms of congestion suffice, and
otherwise it takes 360 ms. `overload.toml`, one run each, on the machine without IFMA:

| rule | late in the burst's first second | verdicts per second from its third | late then |
|---|---|---|---|
| 150 ms always (15a7bdb) | 9,029 of 48,000 | 23,000 to 29,000 | 0.6% |
| surge detection, with half the queue target during a surge (696ad28) | 5,059 | 27,000 to 30,000 | 0.3% |
| **surge detection, with the whole target** (bc3fdfa) | 4,883 | 27,000 to 31,000 | 0.4% |

Half the target was wrong: after a step to 27,000/s, which the machine sustains, it refused 0.9% with no query late. The
first second is still not clean. Every gateway admits three times its usual load until it has seen the evidence, and that work
alone takes the machine over 100 ms.

On separate machines, at 120,000 queries/s, three quarters of the misses were refusals by gateways whose threads were a third
busy (scale-runs.md). At 6,600 queries/s some query is always overdue, and one wake-up's work takes over 2 ms. Overdue
queries now count only if they are 2% of the recent ones (f442dca). That run was not repeated, so the gain is unmeasured.
