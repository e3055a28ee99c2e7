# One timing model, and what limits the rate

This is the model of release 0.3.0. [Congestion control](congestion-control.md) says why most of it was replaced.

## The problem

Release 0.2.0 had about 66 durations and five controllers that reacted to the same load. A query moved between async code and a
locked state machine, and the simulator ran a copy of both nodes. They were replaced by two sans-IO nodes that work in steps, and
by `timing.rs`.

Unless stated, a run is `steady.toml` for 5 to 8 s with 1 million identifiers, on 32 Zen 3 cores without IFMA, **one run per cell**.
The host's other tenants took between 0 and 6 cores, which moves a result more than most changes did, so stolen cores are given.
Only CPU time and packet counts can be compared across rows with different steal. No run had a violation.

## Four feedback loops

The first version served 12,000 queries/s and gave almost no verdicts at 40,000. Each cause was a loop in which load made more load.
Counters of each stage's time, printed every second, found them; profiles were flat and found none.

**1. The budget shrank under load.** Spare time came from median round trips, which include queues. Under load it fell to zero, so
the wake interval fell from 5.7 ms to its least, 0.9 ms. The budget now uses minimum round trips. Lateness and routing still use medians.

**2. Compute threads queued on one core.** With 5 to 7 cores idle, the aggregators' curve threads waited for a core longer than
they ran. The likely cause is that a busy guest wakes a thread on its waker's core. At 40,000/s:

| change | stolen | curve threads: waiting / running, cores | verdict fraction |
|---|---|---|---|
| `SCHED_BATCH` for curve threads | 2.6 | 7.9 / 4.2 | 0.29 |
| and a 0.5 ms time slice for the aggregator's step thread | 2.8 | 6.2 / 4.5 | 0.15 |
| **and each curve thread on its own 4 cores** | 0.9 | 1.6 / 4.5 | 0.998 |
| each on 1 core instead | 1.4 | 3.4 / 4.6 | 0.77 |
| no affinity, aggregators at nice -15 | 2.5 | 9.5 / 6.9 | 0.45 |
| 4 cores each, and nice -15 | 1.2 | 1.7 / 5.1 | 0.95 |
| 4 cores each, and members at `SCHED_BATCH` | 1.6 | 1.9 / 4.8 | 0.93 |

Affinity is the only change with a clear gain of its own. Priority was a wrong guess. The short time slice is kept on weak evidence:
at members, the step's queue time was 0.6 ms with it and 0.8 to 1.1 without, but that run also had the least steal.

**3. Covers fed congestion.** When every member looks late, covering them all doubles the bytes: 8 kB per query became 14 to 20,
on one machine and on separate ones, where 0.2.0 did not collapse. The words also filled 128 KiB receive buffers: 8,861 zero
windows in one run. Links now take 1 MiB per wake-up, hedges are one in twenty requests instead of one in eight, and covers of connected
members are budgeted while over a quarter are late. These were not measured separately.

**4. Urgent batches.** Sending a batch as soon as one query cannot wait pays in the simulator on wide links. Under load it made 191 to
317 batches a second at one coordinator. Its floor now grows with the queue time.

## Admission

The wait for a processor alone is a poor signal. A query passes about 30 such waits, so the cluster had collapsed at a mean of 1.3 ms
while 0.6 ms was healthy. The time of hops 1 and 2 separated the two clearly: 34 ms against 50 to 100.

| rule | offered | stolen | verdicts/s | late |
|---|---|---|---|---|
| step queue time above 4 ms | 90,000 | 0.1 | 290 | 17% |
| delay of the farthest OPRF server above 7 ms | 80,000 | 0.2 | 2,300 | 2.7% |
| delay of the whole evaluation above 7 ms | 76,000 | 5.0 | 12,900 | 1.7% |
| the same above 4 ms | 76,000 | 0.8 | 30,900 | 0.07% |

The second row presumably failed because a reply that came after its hedge was never sampled. The last two refused needlessly: 3% of
`maintenance.toml` with 6.7 cores stolen and 15 idle, and most losses on separate machines at 17,000/s. Steady refusals are therefore
limited by the fraction of queries that time out. So admission reads more than one measurement, which was not the plan.

## Structure

| alternative | rate | CPU per query, us | packets | wake-ups | p50, ms | kept |
|---|---|---|---|---|---|---|
| 8 I/O threads at an aggregator, before standby answers | 12,000 | 1,318 | 16.2 | 11.1 | 135 | no |
| 3 threads | 12,000 | 1,170 | 15.9 | 8.6 | 131 | no |
| 2 threads | 12,000 | 1,108 | 16.3 | 8.1 | 133 | no |
| 1 thread, and a pool for the curve | 12,000 | 1,045 | 15.9 | 7.3 | 132 | yes |
| as committed | 12,000 | 972 | 15.1 | 7.1 | 131 | |
| no slack | 12,000 | 1,104 | 18.2 | 7.4 | 130 | no |
| one node of a member answers all batches | 12,000 | 985 | 15.8 | 7.4 | 129 | no |
| one node carries all wide-area traffic | 12,000 | 883 | 13.7 | 5.9 | 129 | not yet |
| as committed, 2.4 stolen | 38,000 | 550 | 7.7 | 1.4 | 172 | |
| one node carries all, 3.9 stolen | 38,000 | 520 | 6.5 | 1.4 | 169 | not yet |

Ending a paced sleep at the node's next timer took p50 from 131.1 to 129.1 ms, at 1,021 us against 1,040.

**One carrying node is the best next step.** It is in the commit "Experiment: carry a member's wide-area traffic on its first node".
Before it can be the default, forwarded queries must be routed again when that node dies, and the largest member's node must not
saturate: at 38,000/s, 3,000 queries a second timed out while forwarded or waiting for tokens.

## The roofline

On this machine a server's evaluation takes 23 us in place, and a query has 6.6 of them: 150 us. The gateway's curve arithmetic is
an estimated 70 us, and the load generator takes 37. Verdicts start to fail when about 25 of the 32 cores are busy. At 60,000/s that
allows 417 us per query, which leaves 160 for everything else; it takes about 330 at 42,000/s. The floor of packets is 2 for HTTP, plus
two for each of about 380 busy links in each 5 ms step: 4.5 per query at 60,000/s, against 8.0 measured at 42,000/s.

## Waiting for everybody costs the median

0.2.0 dropped a late member. A batch now waits for its answer or its cover, and closes after 55 to 60 ms on average, so the median at
12,000/s is about 129 ms against 123.

## The least batching time

All runs above had `batching_ms = 14`. With it, two of the simulator's tests missed the limits that 0.2.0 met. Traces of the queries lost to
two silent coordinators showed three causes. A gateway's hedge made the successor repeat a prepare that already overrode both. The
successor's own acceptor promised before a forwarded accept reached it. Most were simply a few milliseconds short.

| 24 seeds, 1,000 queries/s | lost traffic, ms | cores | kB per query |
|---|---|---|---|
| before | 2.17 | 1.70 | 7.4 |
| the first two causes fixed | 2.08 | 1.70 | 7.3 |
| and `batching_ms = 6` | 1.92 | 2.06 | 7.8 |
| and late after 3 spreads instead of 4 | 0.83 | 2.14 | 9.0 |
| **`batching_ms = 4`**, and takeovers up to 32 ms past the cut-off | 1.17 | 2.22 | 8.0 |

Earlier hedges add bytes, which congested links cannot afford, so the floor was lowered and the load signal now sets the batching time
at the peak rate too. The two fixes and the later takeovers show no clear gain of their own; they stay because each case is in a trace.
A smaller hedge budget and a later gateway timeout did not help.

On real processes the lower floor showed no gain: `peak.toml` for 36 s gave 0.99998, p50 130.6 ms and 982 us with 0.8 cores stolen.
