# When cores count as scarce

## The problem

With 125 processes on 32 cores, verdicts failed from 35,000 queries/s while 6 cores were idle, and the intervals had hardly grown.

Every run is `steady.toml` for 4 to 6 s with 1 million identifiers, on 32 virtual Zen 3 cores (`avx2-fma`, Linux 6.18), built with 16 codegen units. Variants
took turns on one cluster. **Stolen cores and the host's speed move a result more than most variants do**, so only repeated differences count. No run had a violation.

`journal/patches/pacing-switches.patch` of commit 439aec3 has the switches, for f8a42cf. Running nodes read them as `name=value` pairs from the file that `NILHAVEN_SWITCHES` names.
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

## Runs of e491180 and 240a7e4

These are all the runs behind [One machine](earlier-releases.md#one-machine). None had a violation or a node failure. At most 0.1 cores were
stolen; b82d1f6 does not report that figure. Each used `--set history.identifiers=1000000`. A series of rates ran in ascending order on the
same processes, each with 3 s of warm-up and 8 s measured. `peak.toml` had its burst from 5 to 15 s of 20, and `short-pauses.toml` its first 20 s.
b82d1f6 was built without its `.cargo/config.toml`, which selects IFMA. The batched peer reports no recall.

`late` is `late_at_running_node`/`late`, `idle` is in cores, and the last four columns are `lost` by cause: `late_verdict`, `generator_lag`,
`overloaded` and `quorum_unreachable`. No other cause occurred.

```text
build    workload     run   rate verdicts      late recall complete p50 p99.9 cpu_us idle late_v lag overloaded quorum
0.3.0    steady         1  30000 0.970944     31/31 0.9883    0.880 147   196    663 10.2      5   2       2238   4734
0.3.0    steady         1  40000 0.998882       2/2 0.9956    0.932 151   193    559  7.4      2   0        197    159
0.3.0    steady         1  45000 0.986268     26/26 0.9844    0.853 159   195    521  6.3     21   5       1836   3068
0.3.0    peak           1  12000 1.000000       0/0 0.9999    0.999 125   182    879 17.9      0   0          0      0
e491180  faults         1  12000 0.999543      0/55 0.9973    0.952 145   188   1067 16.7     53   2          0    649
peer     steady         1  30000 0.999754     59/59      -        - 108   197    268 22.5     53   6          0      0
e491180  steady         1  30000 1.000000       0/0 0.9985    0.978 139   179    570 13.0      0   0          0      0
e491180  steady         1  40000 0.995251       6/6 0.9949    0.929 146   195    487 10.4      5   1         51   1463
e491180  steady         1  45000 0.985670     21/21 0.9801    0.799 150   196    483  8.0     13   0        940   4192
e491180  steady         1  50000 0.989533     72/72 0.9884    0.831 155   196    466  6.2     20   3          0   4156
e491180  peak           1  12000 1.000000       0/0 0.9997    0.996 128   175    869 17.9      0   0          0      0
e491180  overload       1  90000 0.449778 6759/6759 0.8995    0.454 102   260    251  4.9    355 516     360038  35294
e491180  short-pauses   1  17000 0.997818       2/2 0.9971    0.969 139   195    821 16.5      0   0          0    744
e491180  wide           1  12000 0.829163     27/27 0.6230    0.019 189   198   1475 12.9      7   0       2264  13943
0.3.0    steady         2  30000 0.999900       0/0 0.9994    0.992 139   186    652 10.6      0   0          0     24
0.3.0    steady         2  40000 0.996089       5/5 0.9962    0.941 151   194    562  7.3      3   2        204   1043
0.3.0    steady         2  45000 0.981308     17/17 0.9787    0.812 162   195    525  6.2     14   2       2886   3809
0.3.0    peak           2  12000 0.999263       0/0 0.9999    0.999 127   190    950 16.8      0   0          0    214
e491180  maintenance    1  12000 0.999708       0/0 0.9945    0.888 138   184   1023 18.4      0   0          0    210
e491180  gateway        1  25000 1.000000       0/0 0.9993    0.986 143   180    406 20.6      0   0          0      0
e491180  gateway        1 200000 0.129885       0/0 0.7785    0.245   3   181     46  8.4      0   0    1375391  18425
peer     steady         2  30000 0.999954     11/11      -        - 114   197    252 23.0     10   1          0      0
e491180  steady         2  30000 1.000000       0/0 0.9986    0.987 138   177    559 13.4      0   0          0      0
e491180  steady         2  40000 0.999981       0/0 0.9973    0.932 147   180    493 10.1      0   0          0      6
e491180  steady         2  45000 0.993003       3/3 0.9871    0.841 153   195    486  7.9      1   1          0   2510
e491180  steady         2  50000 0.981595     71/71 0.9657    0.709 160   197    476  5.8     29   7        421   6891
e491180  peak           2  12000 1.000000       0/0 0.9995    0.996 128   175    843 18.4      0   0          0      0
e491180  overload       2  90000 0.471904 4635/4635 0.9194    0.508 138   258    254  5.0     84 207     347112  32868
e491180  short-pauses   2  17000 0.998502       0/0 0.9966    0.975 139   195    802 16.8      0   0          0    511
e491180  wide           2  12000 0.876829       1/1 0.6329    0.019 189   198   1460 13.1      0   1          0  11689
0.3.0    steady         3  30000 1.000000       0/0 0.9993    0.990 138   185    636 11.1      0   0          0      0
0.3.0    steady         3  40000 0.990940       1/1 0.9952    0.919 150   195    556  7.6      0   0         52   2848
0.3.0    steady         3  45000 0.983074       3/3 0.9909    0.894 157   195    511  6.9      3   0       2406   3668
0.3.0    peak           3  12000 1.000000       0/0 1.0000    0.999 125   183    880 17.9      0   0          0      0
peer     steady         3  30000 0.999979       5/5      -        - 113   197    254 22.9      4   1          0      0
e491180  steady         3  30000 1.000000       0/0 0.9989    0.977 138   177    557 13.5      0   0          0      0
e491180  steady         3  40000 1.000000       0/0 0.9967    0.929 146   180    496 10.0      0   0          0      0
e491180  steady         3  45000 0.996950       0/0 0.9920    0.881 151   193    471  8.6      0   0          9   1086
e491180  steady         3  50000 0.955732   106/106 0.9606    0.653 161   198    472  5.9     16   7       2302  15349
e491180  peak           3  12000 1.000000       0/0 0.9998    0.997 128   175    819 18.7      0   0          0      0
e491180  overload       3  90000 0.465417 4171/4171 0.9191    0.481 133   255    251  5.2    204 480     348311  35947
e491180  short-pauses   3  17000 0.998683       0/0 0.9963    0.978 139   195    796 16.9      0   0          0    449
e491180  wide           3  12000 0.875439       9/9 0.6281    0.021 188   198   1439 13.3      8   0       2259   9555
b82d1f6  steady         1   6000 1.000000       0/0 0.9281        - 119   175   3239    -      -   -          -      -
b82d1f6  steady         1   9000 0.999986       1/1 0.9097        - 128   189   2555    -      -   -          -      -
b82d1f6  steady         1  12000 0.971070 2741/2741 0.9210        - 154   243   2012    -      -   -          -      -
240a7e4  steady         1  12000 1.000000       0/0 0.9998    0.996 132   176   1021 18.4      0   0          0      0
240a7e4  steady         1  35000 0.998359       0/0 0.9950    0.941 144   193    544 11.0      0   0         25    435
240a7e4  steady         1  40000 0.999962       0/0 0.9959    0.910 147   181    494 10.2      0   0          0     12
b82d1f6  steady         2   6000 1.000000       0/0 0.8984        - 119   174   2989    -      -   -          -      -
b82d1f6  steady         2   9000 1.000000       0/0 0.8999        - 125   181   2514    -      -   -          -      -
b82d1f6  steady         2  12000 0.986185 1315/1315 0.9197        - 149   230   2003    -      -   -          -      -
240a7e4  steady         2  12000 1.000000       0/0 0.9995    0.994 131   176    982 19.0      0   0          0      0
240a7e4  steady         2  35000 1.000000       0/0 0.9961    0.935 142   177    529 11.6      0   0          0      0
240a7e4  steady         2  40000 0.998057       3/3 0.9972    0.921 146   193    494 10.2      3   0          0    617
b82d1f6  steady         3   6000 1.000000       0/0 0.9017        - 119   174   3139    -      -   -          -      -
b82d1f6  steady         3   9000 1.000000       0/0 0.9218        - 123   178   2515    -      -   -          -      -
b82d1f6  steady         3  12000 0.956995 4091/4091 0.9233        - 152   290   2000    -      -   -          -      -
240a7e4  steady         3  12000 1.000000       0/0 0.9995    0.997 131   175   1031 18.3      0   0          0      0
240a7e4  steady         3  35000 0.999996       0/0 0.9955    0.924 145   180    535 11.3      0   0          0      1
240a7e4  steady         3  40000 0.999768       1/1 0.9965    0.920 148   182    496 10.1      0   1          0     73
```
