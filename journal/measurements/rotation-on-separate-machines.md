# The new query path on separate machines

**Question.** Loopback has one clock, and no limit on packets or bytes. Do a rotation of slots, link threads and backup coordinators also help when each node has its own monotonic clock, and each aggregator its own network?
A fixed coordinator won on one machine, and fell to 56% verdicts on separate ones.

**Layout.** Five aggregators of 8 cores, 120 member nodes on 30 machines of 4 cores, and a collector, with the sites and round trips of [scale-runs.md](scale-runs.md) and an MTU of 60,000.
Fewer member machines would be the limit at 50,000 queries/s. Each member's load runs on one of its machines. The workload is steady.toml with all members up and 1 million identifiers, for 8 s.

**Variants.** Each is one patch by itself, compiled without link-time optimization, on code that already takes about 20% more bytes than 0.5.0. The release had its release build.
So the CPU times do not show a patch's own gain; the unpatched code should have run too. Other tenants took 2.2 to 6.2 of the aggregators' 40 cores. No run had a violation.

## The rotation's patch, with its slots off

**These runs did not test the rotation.** Its slots start at `min_rotation_rate`, 150,000/s by default, which was noticed only afterwards. They test what else the patch changes, chiefly the deleted draw, concentration and frame interval.

[The rotation](../design/rotation.md) in its first working state, alternating with 0.5.0. The stolen cores were 6.2, 4.9 and 5.2 for the release, and 3.7, 2.6 and 3.1 for the patch.

| queries/s | variant | verdicts in time | complete | p50, ms | CPU, µs |
|---|---|---|---|---|---|
| 17,000 | 0.5.0 | .9534, .9968, .9958 | .80, .97, .96 | 159, 146, 147 | 924, 886, 905 |
| | the patch | .9951, .9981, .9980 | .89, .94, .97 | 152, 137, 135 | 1,022, 1,004, 999 |
| 50,000 | 0.5.0 | .9216, .9808, .9822 | .76, .88, .87 | 163, 159, 151 | 461, 459, 456 |
| | the patch | .9678, .9909, .9947 | .73, .85, .89 | 162, 146, 149 | 514, 515, 498 |

A trial of the scripts gave the patch .9884 at 17,000/s, with 4.3 stolen cores.

The patch has more verdicts in each pair, but also less stolen time in each, so no gain is shown. It shows no saving of CPU time either.
The question stays open. The next run must set `min_rotation_rate`, and count batches to confirm that slots are in use.

## Claims and aggregator threads

Two rounds. At 17,000/s, a0 was paused for 2 s.

| variant | stolen cores | 17,000/s with the pause: verdicts | 50,000/s: verdicts | CPU, µs at 50,000/s |
|---|---|---|---|---|
| the [backup coordinator](../design/backup-coordinator.md) | 2.6, 3.5 | .9929, .9668 | .9424, .9889 | 528, 524 |
| 0.5.0 | 3.4, 2.9 | .9716, .9704 | .9835, .9956 | 457, 456 |
| [aggregator threads](../design/aggregator-parallelism.md) | 5.1, 2.2 | .9892, .9955 | .9824, .9613 | 513, 503 |

Neither patch beat the release at 50,000/s. Seconds without the pause lost hundreds of queries, so machines this noisy cannot test a target of 15 for a failure.
