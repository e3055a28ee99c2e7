# Build settings and the allocator

## The problem

Nodes wake with cold caches and their profile is flat (wake-ups.md), so a setting that applies to all code at once might
gain more than any one function can.

## Method

Commit 6798718 on an otherwise idle 32-core AMD EPYC (family 25, model 1: Zen 3, curve backend `avx2`), Linux 6.18, rustc 1.95:

```sh
nilhaven bench --workload workloads/steady.toml --rates 16000 --dir D \
    --set history.identifiers=500000 --set duration_s=5 --set warmup_s=2 \
    --set tuning.adaptive_intervals=false --set tuning.member_wake_interval_us=4000
```

The intervals are fixed so that pacing cannot absorb a gain. The variants ran in turn, always in the same order, three or
five times. A change compares means over the same repetitions. Every run had a `verdict_fraction` of at least 0.9996. The
two mimalloc baselines below differ by 1.7%, so differences under 2% mean nothing.

## Compiler and linker

| variant | CPU per query, us, each run | change | code, MiB | RSS of 125 nodes, GB |
|---|---|---|---|---|
| baseline: thin LTO, 16 codegen units outside the cryptography, `opt-level` 3 | 1315, 1270, 1287, 1283, 1267 | | 19.3 | 6.14 |
| profile-guided optimization (PGO) | 1224, 1176, 1183, 1195, 1105 | -8.4% | 16.2 | 5.93 |
| PGO, with split functions and hot sections grouped | 1209, 1160, 1188, 1194, 1119 | -8.6% | 16.2, of which 1.0 hot | 5.77 |
| one codegen unit | 1262, 1236, 1236, 1271, 1207 | -3.3% | 16.4 | 5.87 |
| static and not position-independent | 1260, 1219, 1231, 1267, 1208 | -3.7% | 19.7 | 5.84 |
| `opt-level` 2 outside the cryptography | 1313, 1297, 1322 | +1.5% | 18.9 | 6.05 |
| `opt-level` "s" outside the cryptography | 1470, 1458, 1452 | +13.1% | 11.9 | 5.57 |
| fat LTO with one codegen unit, with and without PGO | not measured | | | |

- **PGO** is `scripts/build-optimized`. By medians it saves 7.8%: 10% at member nodes, 5% at aggregators, and apart from
  those 19% in the load generator. It was trained on `training.toml` at 4,800 queries/s, whose seed, member count, skews
  and delays differ from the benchmark's. The script took 274 s while other builds ran. It is not the default because
  `cargo build` cannot run a cluster, and a committed profile goes stale with every change of the code or the compiler.
  The script's second training run, for the other HTTP version, was added after this measurement.
  The script now compiles the cryptography without the profile. A backend that the training machine lacks would be cold code, and branch weights
  let LLVM turn a selection into a branch. Neither effect was measured; the gain without those crates is 7.2% ([member-step-cost.md](member-step-cost.md)).
- **One codegen unit** is now the default. It beat the baseline in all five repetitions. A clean build takes 126 s on 32 idle
  cores; beside five other builds it took 401 s against 324 s, and 10% less CPU time.
- **Function splitting** (`-Cllvm-args=-enable-split-machine-functions`, `-z keep-text-section-prefix`) adds nothing
  measurable to PGO, and is an unstable LLVM option. Rejected.
- **Static, fixed-address linking** gains, but gives up address randomization of the executable in a process that holds
  keys and faces the network, and glibc's security updates. Rejected. The two parts were not measured separately.
- **Smaller code** was the wrong guess: 38% less code cost 13% more CPU.
- **Fat LTO** had not finished when it was stopped after 480 s (300 s with PGO). For about 320 s of those it shared the
  machine with five other builds, in which the baseline took 324 s. Its gain is unknown.

Not measured: any other combination of these, and any variant with the IFMA backend.

## Allocator

mimalloc's small-allocation path is 5 to 6% of the profile, and the guess was that a thread cache that reuses the block freed
last would miss less. It does not save CPU. The first five rows are one executable that selects the allocator at start-up.

| allocator | CPU per query, us, each run | change | median p99.9, ms | RSS of 125 nodes, GB |
|---|---|---|---|---|
| mimalloc | 1264, 1282, 1266, 1262, 1240 | | 172.0 | 6.22 |
| jemalloc (tikv-jemallocator 0.8) | 1318, 1307, 1329, 1300, 1291 | +3.7% | 173.3 | 3.85 |
| snmalloc (snmalloc-rs 0.7) | 1325, 1285, 1344, 1347, 1289 | +4.4% | 172.6 | 4.10 |
| glibc | 1334, 1360, 1344, 1332, 1281 | +5.3% | 172.7 | 3.62 |
| glibc, `malloc.hugetlb=1` and `malloc.tcache_count=256` | 1319, 1328, 1318 | +4.0% | 173.0 | 4.25 |
| the baseline executable (mimalloc) | 1315, 1270, 1287 | | 172.4 | 6.14 |
| the same with `MIMALLOC_ALLOW_THP=0` | 1301, 1329, 1324 | +2.1% | 172.2 | 3.77 |
| the same with `MIMALLOC_PURGE_DELAY=-1` | 1263, 1240, 1299 | -1.8% | 171.3 | 6.15 |

mimalloc stays, with its defaults. Its extra 19 MB per node are huge pages. Never purging is within the noise, and would keep
the memory of every burst. Stalls on first touches of huge pages do not show in p99.9 at this load; runs of 5 s would not
show rare ones.

## Huge pages for code

The segments are already aligned to 2 MiB (`crates/nilhaven/build.rs`). Whether `request_huge_code_pages` takes effect
depends on the kernel; `FilePmdMapped` in `/proc/PID/smaps` tells.

| kernel, ext4 | result |
|---|---|
| Linux 7.3 | 10 of 16 MiB of code and 4 MiB of constants are mapped with huge pages |
| Linux 6.18 without `CONFIG_READ_ONLY_THP_FOR_FS` | none: `MADV_COLLAPSE` fails with `EINVAL` |

All figures above are therefore without huge code pages, and their gain is still unmeasured. The debug line "no huge pages
for code" with `ENOMEM` appeared on both kernels, even where they worked: the range included the unmapped gap between two segments.
The request is now made for one page at a time, and the line appears only if every page fails.
