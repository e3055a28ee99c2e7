# When cores count as scarce

## The problem

With 125 processes on 32 cores, verdicts failed from 35,000 queries/s while 6 cores were idle, and the intervals had hardly grown.

Every run is `steady.toml` for 4 to 6 s with 1 million identifiers, on 32 virtual Zen 3 cores (`avx2-fma`, Linux 6.18), built with 16 codegen units. Variants
took turns on one cluster. **Stolen cores and the host's speed move a result more than most variants do**, so only repeated differences count. No run had a violation.

[The patch](patches/pacing-switches.patch) has the switches, for f8a42cf. Running nodes read them as `name=value` pairs from the file that `NILHAVEN_SWITCHES` names.
Later runs had only its switches for intervals, job size and coordinators, on a033b5c.

| queries/s, steps by run-queue wait alone | verdicts | idle cores | members' step threads: running / waiting, cores | mean wait, us | the busiest aggregator's step thread: running + waiting |
|---|---|---|---|---|---|
| 12,000 | 1.0 | 18.6 | 6.4 / 3.2 | 45 | 50 + 6% |
| 20,000 | 1.0 | 12.2 | 9.3 / 3.7 | 48 | 67 + 1% |
| 35,000 | 0.98 | 6.2 | 12.3 / 7.8 | 98 | 68 + 18% |
| 42,000 | 0.74 | 6.3 | 11.8 / 10.9 | 168 | 60 + 29% |
| 70,000 | 0.44 | 5.7 | 12.6 / 13.6 | 200 | 62 + 30% |

- **The idle cores are not a reserve.** At least 5 stay idle under any overload, while threads wait for 20 cores' worth of time. Even on a mostly idle machine, a
  woken thread waits 45 us, which makes 3 cores at 70,000 wake-ups a second. That is probably the time to wake a halted virtual core. The rest was not traced.
- **The run-queue wait comes too late.** It reaches its threshold of 100 us only where verdicts fail, and longer steps lower it again, so steps settled at 1.5 to 2 ms.

## The signal

Intervals now also follow the share of the node's cores that *other* processes use, from `/proc/stat`. It rises steadily with the load, and holds neither the
node's own work nor stolen time. The thresholds of 45 and 70% were chosen from the table above, and not varied.

The wait remains as a second signal. Without it, three more of the simulator's load and timing tests fail, in which a node's own threads fill its cores.
`/proc/pressure/cpu` was not tried: it sums the same waits.

| one run each | 30,000/s | 35,000 | 42,000 | 45,000 | 50,000 |
|---|---|---|---|---|---|
| the wait alone | | 0.98 | 0.74, 0.79, 0.95 | | 0.73, 0.71 |
| other processes' share, with steps of up to 3 ms | 0.989 to 1.0 in five runs, four of them a cluster's first | 1.0 | 1.0 | 0.9998 | 0.83, 0.91, 0.92 |

## The intervals

Verdict fractions at 47,000/s. Each column is one cluster; the second and third had 1.4 to 5.3 cores stolen.

| member's step, aggregator's step, frames, in ms | 1 | 2 | 3 | 4 | 5 | 6 |
|---|---|---|---|---|---|---|
| 3, 1.5, 4 | 0.966 | 0.57 | 0.66 | 0.77 | 0.872 | 0.959 |
| 4, 1, 4 | 0.734 | 0.63 | 0.73 | 0.954 | 0.860 | 0.982 |
| **4, 1, 2** | 0.999 | 0.73 | 0.78 | 0.986 | 0.987 | 0.989 |
| 5, 1, 2 | 0.961 | 0.64 | 0.93 | 0.984 | 0.998 | 0.993 |
| 4, 1, 2 and curve jobs of 256 elements | 0.986 | 0.61 | 0.78 | 0.929 | 0.981 | 0.968 |
| 4, 1, 2 and two coordinators | 0.988 | 0.73 | 0.97 | 0.992 | 0.997 | 0.999 |

Two coordinators save about 10 us per query and are slightly ahead. They were not kept, because each failure would then hit half of the queries.

These intervals follow only other processes' share. The response to the wait is as it was, because separate machines depend on it. With the new steps for the wait too,
the simulator gave 0.9945 near capacity, below its test's limit of 0.995.

## Against 0.3.0

Three alternating runs of 6 s, with under 0.5 cores stolen. They include this release's other savings. That build had the new steps for both signals, which
differs from the final rule only where an aggregator's mean wait exceeds 200 us, or a wait is long while other processes use under 70%.

| queries/s | verdicts | recall | CPU per query, us | 0.3.0: verdicts | 0.3.0: CPU |
|---|---|---|---|---|---|
| 12,000 | 1.0, 1.0, 1.0 | 0.998 to 0.999 | 941 to 1,001 | 1.0, 1.0, 1.0 | 1,040 to 1,102 |
| 35,000 | 1.0, 0.99997, 0.99997 | 0.995 to 0.999 | 517 to 531 | 0.9960, 0.9972, 0.9995 | 607 to 615 |
| **40,000** | 0.99997, 0.99997, 0.99977 | 0.994 to 0.998 | 477 to 503 | 0.921, 0.99992, 0.9909 | 563 to 576 |
| 44,000 | 0.9975, 0.9995, 0.9991 | 0.989, 0.995, 0.995 | 462 to 473 | 0.877, 0.9987, 0.9928 | 523 to 533 |

## What showed no gain

With steps of 3 and 1.5 ms, frames every 4 ms and batches every 13 ms, unless stated. The first row is that control.

| variant | 42,000/s | 44,000/s | 50,000/s |
|---|---|---|---|
| control | 0.998, 0.883 | 0.682, 0.9999, 1.0 | 0.912, 0.916 |
| frames every 8 ms; every 12 ms, with batches every 20 | 0.902; 0.939 | | |
| no frame interval | | 0.848, 0.9998, 1.0 | |
| aggregator's step 0.75 ms, frames every 2 ms | | 0.789, 1.0, 1.0 | |
| steps of 4 and 1 ms, frames every 2 ms (kept) | | 0.9985, 0.9977, 1.0 | |
| steps of 4.5 and 2.25 ms | 0.947 | | |
| aggregator's step 0.5 ms; 3 ms | 0.864; 0.927 | | |
| batches every 8 ms | 0.962 | 0.894, 0.979, 0.9995 | |
| batches every 20 ms | 0.997 | with 2 ms frames: 0.990, 0.997, 0.9999 | 0.959, 0.919 |
| no preference among coordinators; strictly three | 0.946; 0.974 | three: 0.987, 0.9999, 1.0 | |
| a preference for two | | | 0.860, 0.976 |
| strictly two | 0.9999 | 0.961, 0.998, 1.0 | 0.934, 0.905 |
| two, with frames every 2 ms; with none and batches every 20 ms | | | 0.852, 0.824; 0.920, 0.948 |
| two, with batches every 20 ms and jobs of 256; and members' time slice 3 ms | | | 0.902, 0.974; 0.901, 0.878 |
| two, with 2 ms frames and steps of 4 and 1.3 ms; of 3 and 2.5 ms with jobs of 256 | | | 0.952, 0.970; 0.893, 0.956 |
| two, with members' steps of 2 ms and batches every 20 ms | | | 0.822, 0.792 |
| one coordinator | | | 0.782, 0.798 |
| curve jobs of 32 elements; of 256 | 0.998; 0.999 | 256: 0.742, 0.998, 1.0 | 256: 0.881, 0.940 |
| a step computes 512 elements itself; 16 | 512: 0.944 | 16: 0.786, 0.997, 0.9998 | |
| no uplink node; uplink node below 3,000/s | 0.971; 0.991 | 3,000: 0.941, 0.991, 0.998 | with two coordinators: 0.810, 0.993 |
| curve threads on all cores; on 8; on 2 | 0.816; 0.968; 0.877 | 8: 0.726, 0.9998, 1.0 | |
| curve threads at `SCHED_OTHER`; 5 nicer; at `SCHED_IDLE`; that on all cores | 0.833; 0.892; 0.996; 0.917 | | |
| aggregators' steps 10 less nice; with their curve threads | 0.978; 0.986 | | |
| members 5 nicer; 10 nicer | 5: 0.992 | 10: 0.733, 0.9994, 0.953 | |
| members and curve threads 5 nicer, members' time slice 1.5 ms | | 0.921, 0.9995, 0.998 | |
| members at `SCHED_BATCH`; time slice 3 ms; and 0.1 ms at aggregators | 0.997; 0.997; 0.976 | | 3 ms: 0.900, 0.881 |

Aligning a member's steps with batches, and fewer OPRF servers, were not built.

## The peak rate: CPU time against the median

At 12,000/s the two targets, 650 us and 125 ms, conflict, and no setting reaches the first. The defaults were left alone.

| intervals | CPU per query, us | p50, ms |
|---|---|---|
| no frame interval, batches every 4 ms | 1,148 | 125 |
| steps of 2 and 0.25 ms, no frame interval | 953 | 129 |
| default | 1,005, 1,015 | 132, 131 |
| two coordinators | 954 | 136 |
| steps of 2 and 1 ms | 848 | 138 |
| steps of 3 and 1.5 ms, frames every 8 ms | 786 | 155 |

## Wide links

The guess that intervals shrink too far in `wide.toml` was wrong. Longer ones save CPU time and lose verdicts, and recall hardly moves.

| intervals | verdicts | recall | CPU per query, us |
|---|---|---|---|
| other processes' share; the wait alone; no growth | 0.919; 0.899; 0.901 | 0.65; 0.66; 0.63 | 1,435; 1,417; 1,435 |
| shrinking to at most a quarter; a half; not at all | 0.841; 0.833; 0.604 | 0.64; 0.62; 0.59 | 1,444; 1,429; 1,044 |
| no frame interval; steps of 0.5 and 0.25 ms, batches every 4 ms | 0.836 | 0.63 | 1,485 |
| no frame interval; steps of 1 and 0.25 ms, batches every 2 ms | 0.839 | 0.61 | 1,296 |
| no frame interval; steps of 1 and 0.5 ms, batches every 8 ms | 0.807 | 0.59 | 1,094 |
