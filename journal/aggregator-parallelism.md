# Taking work off an aggregator's step thread

The code that is not in the product yet is in [aggregator-threads.patch](patches/aggregator-threads.patch).

**State: built, not merged, and no gain in rate is shown.** The step threads take 7 to 10% less time, and the aggregators 3 to 8% more in all.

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

## Tests

- First three commits: the protocol crate, and the simulator's `traces`, `schedules` and `slow_nodes` pass. In `timing`, `noisy_machines_cause_no_harmful_takeover_at_the_peak` **fails**, and was not rerun later.
- Four commits: the transport's tests pass. Five: the protocol's unit tests and end-to-end `verdicts::`. Six: Clippy and `traces`.
- Nothing was compiled after the last rebase, onto the driver with typed inputs. Its one conflict was the call of `flush_frames`.
- **No test reaches the threshold for parallel share jobs.** Only their wait for the sync has a unit test. The simulator's `load` tests were not run.

## What remains

1. Run all simulator tests, once more with `PAIRS_PER_JOB = 1`, and add a trace with a large vote. Let the privacy model check `apply_differences` directly.
2. Measure each commit alone on a quiet machine, and link threads on separate machines. Drop those if they gain nothing there: injected delays hide that a frame read by another thread waits for the next step.
3. `Coordinator::get_timeout` still asks for a step every 0.5 ms, and `Outbox` and `measure_reach` still scan all links.
4. Not started: one proposal with exceptions, fewer bytes, the decision log, and the cause of incomplete verdicts. By reading, a batch splits mainly because its cut-offs span 50 ms and close in groups of 4 ms. Count the causes under the rotation before changing the format.
