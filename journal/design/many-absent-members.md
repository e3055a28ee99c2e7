# Many absent members

## Problem

`maintenance.toml` gave 0.9968 with 446 `overloaded` refusals, against 0.9988 to 0.9994 for 0.3.0. A run of 14 s with the same events logged each lost query's
trace, and each batch's missing members when it closed. With ten members down and two slow, the median rose from 141 to 177 ms although half of the
cores were idle. Nearly every lost query timed out with some of its shares.

## Causes

**Batches waited until their cut-off.** A node was judged only by its own unanswered requests. A member that answers after 300 ms has three nodes, and
those without a request seemed on time, as responders and as holders. Five covers that lacked only a confirmation also made a batch wait for every late member, in
case k was at risk.

**One in 100 such queries is lost by design.** The margin after the cut-off is the 99th percentile of their openings. It starts at 28 ms and falls by 10 µs with each
sample, so it only reaches that percentile where many queries close at their cut-off, or in a long run.

**The wait counted as a standing delay,** so the first timeouts started a rate limit.

The rest was lost when members [started again](member-restarts.md#starts-starve-the-aggregators-step-threads).

## Changes

| change | measured |
|---|---|
| After an answer that is 100 ms late, all of the member's nodes count as stalled. A cover with words no longer counts as a missing member. | Simulator, 8 seeds: `overloaded` fell from 0.00040 to 0.00004 of the queries, and the median from 128.2 to 123.5 ms, at equal recall |
| A holder group's votes are counted when a reply arrives, not in every poll | Counting was 6% of the step thread's samples; not measured by itself |
| The margin is at least 24 ms ([now 27](../measurements/slowest-answers.md)), or half of the spare time | Not measured by itself: the simulator's runs are too short for the margin to fall |

The stall now takes a second late answer, to a request that was sent after the first. With one, the first batch after a mere pause did not wait for the
member. The simulator's `maintenance` load keeps its median of 123.3 ms and its recall of 0.9983.

Together, on one machine, the median with ten members down fell from 177 to 141 ms. The losses in those seconds, other than at starts, fell from between 60 and 150 to none in most runs.

Adding 12 ms to the percentile instead of a floor gave 0.9984 to 0.9990 with 0.1% packet loss, against 0.9996; the seeds' spread is about as large. A higher
percentile was not tried: with the same step it would take minutes to fall after a fault.

## Whole runs

One run each, on tmpfs with 1 million identifiers. Builds and simulations used 10 to 20 of the 32 cores, so steps were at their longest. Neither had a violation.

| workload | verdicts | late at a running node | recall | median, ms | lost |
|---|---|---|---|---|---|
| `maintenance.toml` | 0.99992 | 0 | 0.9917 | 148 | 58 timeouts |
| `faults.toml` | 0.9956 | 205 | 0.988 | 159 | 6,655 timeouts, 119 late verdicts, 68 by the generator's lag |

`faults.toml` misses its targets, and needs a run on an idle machine. About 1,800 of its queries were lost within a second of an aggregator's failure or return, and 410 within
a second of a member node's. The others were lost in seconds without an event, 2,318 of them in the last one, which was not explained.
