# Taking work off an aggregator's step thread

**State: in the product, except for parallel share jobs.** Those remain in `journal/patches/aggregator-threads.patch` of commit 0148ec5d. No gain in rate is shown with 40 members.

## Problem

One thread serves all of an aggregator's links. Its samples from `perf record -e cpu-clock`, on 20 virtual EPYC cores, in one overloaded run each:

| | 40 members, 30,000/s | 400 members, 2,000/s |
|---|---|---|
| kernel | 46% | 51% |
| TLS, Tokio and the transport | 17% | 13% |
| collections and responders | 9% | 13% |
| allocator and copies | 8% | 7% |
| encoding and decoding messages | 4% | 2% |
| covers | 3% | 4% |

The plan was to shard by member, with decoding, covers and partial sums in each shard. The profile says that sockets are two thirds, and decoding and covers 7%. A cover's two holders
would also be in different shards. So there is still one state machine, and sockets and large computations leave its thread.

## Design, by commit

| commit | mechanism |
|---|---|
| Sum over whole cohorts once, and correct each query's few differences | Scores are added on arrival. A set differs from the whole cohorts only near its querier. |
| Look at a batch's members only when their timers are due | Two heaps for each batch: fixed times, and times relative to the shared response timeout. A full pass precedes a close that no cut-off forces, and follows a node's failure. A batch is encoded once. |
| Decode covers in jobs as soon as their words arrive | The 9 ms in its message are calculated from the profile, not measured. |
| Transfer an aggregator's frames on several threads | A connection is the unit of work, and belongs to no thread. A turn of 40 or more socket operations keeps 16, and never waits for the rest. |
| Compute the shares of large votes in parallel jobs | Above 160,000 pairs of a member and an element. Frames wait for the sync, and are dropped with a failed store. |
| Bound a batch's wait for decoding jobs | After 2 ms the step decodes the words itself. |

## Measurements

These are of the first five commits together; **no commit was measured by itself.** 40 members at 24,000/s for 5 s, alternating, on a shared machine on which both builds were overloaded. No run had a violation.

| | before | after |
|---|---|---|
| five step threads, µs per offered query | 122, 118, 108 | 110, 106, 100 |
| busiest step thread, cores | 0.65, 0.60, 0.54 | 0.58, 0.53, 0.53 |
| vote and link threads, µs | 38, 35, 30 | 54, 53, 48 |
| aggregators, µs | 234, 223, 197 | 244, 229, 213 |
| verdicts in time | 0.70, 0.65, 0.50 | 0.65, 0.57, 0.53 |
| complete | 0.30, 0.36, 0.34 | 0.44, 0.28, 0.22 |

400 members, one run of 4 s each, with at most a fifth of the cores idle after the change. Members took 9 to 11 cores.

| | before | after |
|---|---|---|
| 1,000/s: verdicts, complete, busiest thread | 0.76, 0.10, 0.60 | 0.85, 0.13, 0.51 |
| 2,000/s: verdicts | 0.15, and 0 in the profiled run | 0 |

The simulator's `noisy` load, as mean verdict fractions. It now charges for decoding covers, which was free.

| seeds | before | five commits | six commits |
|---|---|---|---|
| 0 to 7; 8 to 39 | 0.99994; 0.99993 | 0.99982; 0.99950 | 0.99991 over both |
| 40 to 103 | 0.99992 | 0.99982 | 0.99985 |

## What failed

- A batch first waited for its decoding jobs until the cut-off, and the median was measured only every millisecond. The last commit changes both, and recovers most of the loss above. Which of the two mattered is unknown.
- Link threads relieve the step little with 40 members. Probably few turns reach 40 operations; that was not counted. Received bytes do not count towards a turn's size.

## With hundreds of members

[many-members.md](many-members.md) has one run without each part. With 200 members at 12,000/s, 0.78 of the verdicts were complete: 0.72 without link threads, and 0.68 without decoding jobs.
CPU time was the same within 1%. Two runs of one variant differed by as much, so neither gain is certain. The running sums, the timers and an `Outbox` that visits only links with messages were not measured by themselves.

Parallel share jobs were dropped. Shares are computed while the disk syncs, and the vote threads, with the link threads, used 0.1 to 0.2 cores of each aggregator in those workloads.

## Open

- In the simulator's `coordinator-isolated` load (scale 4, seeds 0 to 39), 185 queries were lost before these changes and those of [many-members](many-members.md), and 222 after. The cause is not traced, and may be chance.
  The test's eight seeds gave 300 and 250 on two earlier bases, which fails its limit, and pass on the one that was merged.
- Link threads were not measured by themselves on separate machines. Injected delays spread a batch's writes over many turns, which hides both their gain and their cost.

## A busy step thread

At 30,000 queries/s with 40 members, call stacks gave the step 45% for sockets and TLS, 17% for decoding and taking messages, 16% for the coordinator's timers and batches, and 5% for inline jobs. Few turns were large enough for link threads.
A thread that has used 60% of a core in 100 ms now passes on every job, and every turn of over four operations, unless other processes use the node's cores. Forced off and on, at 20,000/s, one run each without link-time optimization,
with 3 to 4 stolen cores:

| | five step threads, cores | aggregators, µs per query | p50, ms | verdicts | complete |
|---|---|---|---|---|---|
| off | 2.34 | 256 | 143.4 | .99999 | .979 |
| on | 1.65 | 295 | 144.1 | .9997 | .959 |

So it raises the step's capacity by two fifths, and does harm where cores are scarce.
