# Nodes that start on a shared machine lose other nodes' queries (partly open)

**Found by** the project's benchmarks: `faults.toml` lost more verdicts than with release 0.6.0, in the seconds after restarts.

## Cause

`faults.toml` was cut to 32 s, with one restart of two aggregators and four of ten member nodes, on 32 EPYC cores without IFMA. **Each figure is one run,** and sums the queries that the four restarts of member nodes lost, roughly.

| variant | lost | late answers in the whole run | stolen cores |
|---|---|---|---|
| release 0.6.0 | 300 | 43 | 0.05 |
| before the fix | 9,300; 2,100 | 1,155; 676 | 0.05; 0.01 |
| without admission | 7,800 | 2,257 | 0.03 |
| without huge pages | 16,100 | 2,707 | 0.03 |
| intervals that grow from 30% of the cores, as in 0.6.0 | 2,400 | 488 | 0.02 |
| data on tmpfs | 0 | 0 | 0.03 |
| all but the query threads at `SCHED_IDLE` | 80; 490 | 27; 8 | 0.11; 0.06 |
| *with the changes of admission below:* no change of scheduling | 14,400 | 3,880 | 0.03 |
| a short time slice only for query threads | 4,700; 18,100 | 967; 2,919 | 0.01; 1.01 |
| and the others at `SCHED_BATCH` | 6,100 | 318 | 0.01 |
| **or at `SCHED_IDLE` for the first 1.2 s (chosen)** | 140; 2,700 | 32; 188 | 0.01; 0.10 |

A start takes 0.2 to 0.4 s of CPU time: a quarter for page faults, a fifth for signatures, and no other large item. Queries leave 10 idle cores instead of the 14 of 0.6.0, and ten starts take that to 2 to 5.
A disk adds 2 to 4 cores of kernel time, while a probe's syncs stayed under 15 ms. The probable mechanism is that the kernel then stops searching for idle cores, and queues query threads behind each other, whatever the niceness of the others.

**Wrong guesses:** admission, which only turns timeouts into refusals; huge pages; and the time slice.

## Fix

- A node that may raise its priority starts at `SCHED_IDLE`, for up to 1.2 s. That ends at once if it gets under 5% of a core. Permanent `SCHED_IDLE` was rejected, since any busy process would starve the store.
- On busy cores, a window at the rate that was served before ends after 0.2 s without timeouts, and a second one after 0.8 s. It used to refuse for seconds.

**Tests.** `refusals_end_soon_after_a_short_loss_of_capacity`, which failed without the fix, and `a_starting_thread_and_its_children_are_idle_only_for_a_while`, which checks only the mechanism.

**Cost.** A start on a machine without idle cores takes about 0.15 s longer, and at most 1.2 s ([later runs](../measurements/faults-against-0.6.0.md)). A lasting loss of capacity collapses up to twice more. Nodes in separate control groups gain nothing from the first change.

## Result

Release builds alternated with 0.6.0, with the seeds 5300 to 5302, and 5400 to 5402 at 38,000 queries/s. The new one also had the rejected patch below. No run had a violation. **The host was noisy, so these runs do not show that the regression is gone.**

| | 0.6.0 | new |
|---|---|---|
| `faults.toml`: verdicts | .9346, .9992, .9953 | .9900, .9787, .9942 |
| stolen cores | 1.92, 0.02, 0.13 | 0.58, 0.65, 0.24 |
| late at a running node | 31,012; 11; 538 | 2,360; 8,593; 476 |
| lost within 3 s of the member nodes' restarts | 33,000; 470; 1,600 | 770; under 60; 1,500 |
| complete | .885, .975, .956 | .959, .961, .984 |
| CPU, µs | 1,225; 1,125; 1,165 | 1,482; 1,456; 1,482 |
| 38,000/s: verdicts | .9909, .5503, .9966 | .99996, .9109, .9520 |
| stolen cores | 0.3, 6.6, 1.1 | 0.0, 0.1, 0.4 |
| complete | .59, .17, .69 | .95, .90, .77 |

Most losses of the new build's first two runs were in seconds without a start.

## What stays open

- **A query still takes 21 to 29% more CPU time than with 0.6.0** in `faults.toml`. Growth from 35 to 70% of the cores saved about 6% of it, without a clear gain in verdicts.
- **Needless refusals for 2 to 5 s after aggregators return,** without a timeout. The probable cause is that the delay is measured against the nearest servers, while requests still go to farther ones.
  [A patch](../patches/no-window-without-timeouts.patch) starts no window at a usual rate before queries time out. It passes `known_issue_a_longer_route_causes_refusals_although_no_query_times_out`,
  and takes the simulator's high load to its limit of .995 on 48 seeds. But the overload with retries then answered 0.11% late against a limit of 0.1%, so it was not kept. One of the three runs above had such refusals with it too.
  The next attempt is to apply it only when there has been no window for 2 s.
- **38,000 queries/s are still refused in part.**

## The idle priority was removed after 0.7.0

Its only evidence was the table above: single runs, with all nodes on one machine and in one control group. A production node has its own machine, where it has no neighbour to protect, and it gained nothing there by design.
It caused three faults. With `Nice=-20`, the permission probe was clamped and so succeeded, and 20 of 21 threads stayed at `SCHED_IDLE`. `keys.command` inherited the policy and kept it, so a command of 0.5 s
exceeded its 30 s on a core that became busy, and the node exited. And a node served for up to 1.2 s with threads that any process could starve.

Repairing the probe and resetting the child's policy would have kept 126 lines for a benchmark's layout. **Cost:** on a shared machine, `faults.toml` can again lose the queries of the table's row "a short time slice only for query threads". That was not measured again.
