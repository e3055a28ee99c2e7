# Tuning

## Problem

The `[tuning]` keys trade CPU time, latency and responders against each other, and their first defaults were guesses.
Each was changed alone, on `steady.toml` with 1 million identifiers, for 5 or 6 s after 2 s of warm-up, on a 32-core
virtual machine without AVX-512 IFMA. Each row is one run, so the two default rows show the noise: 20 us of CPU, 6 ms
of p50 and one responder. Wake intervals then defaulted to 1,000 us (member) and 500 us (aggregator).

The defaults under "Decisions" have since changed for wake intervals and share senders; [wake-ups](wake-ups.md) has those runs.

## Each key alone, at 12,000 queries/s

Every run had a verdict fraction of 1.0 and no violation.

| 5906ad2, slightly contended host | CPU, us | p50, ms | p99.9, ms | responders |
|---|---|---|---|---|
| default | 1,540 | 141.8 | 178.1 | 34.58 |
| default, again | 1,558 | 135.5 | 173.5 | 33.72 |
| `replicas_asked = 2` | 1,599 | 129.7 | 172.6 | 34.88 |
| `fixed_cut_off = true` | 1,536 | 174.9 | 190.3 | 34.76 |
| `token_cache_capacity = 0` | 1,540 | 134.5 | 172.2 | 34.28 |
| `spare_share_senders = 0` | 1,506 | 134.1 | 171.5 | 34.70 |
| `member_wake_interval_us = 0` | 1,656 | 130.6 | 170.7 | 34.34 |
| `aggregator_wake_interval_us = 0` | 1,664 | 133.9 | 172.5 | 33.89 |
| `preferred_coordinator_count = 5` | 1,630 | 135.4 | 179.9 | 34.20 |
| `batch_interval_ms = 5` | 1,619 | 137.4 | 175.2 | 34.37 |
| generator with `--http1` | 1,550 | 136.4 | 174.5 | 33.48 |

| e73abeb, quiet host | CPU, us | p50, ms | p99.9, ms | responders | verdict fraction at 24,000/s |
|---|---|---|---|---|---|
| default | 1,521 | 132.1 | 175.1 | 35.02 | 0.602 |
| `batch_interval_ms = 20` | 1,392 | 137.2 | 176.3 | 34.09 | 0.998 |
| `preferred_coordinator_count = 1` | 1,356 | 135.5 | 175.9 | 34.16 | 0.981 |
| `member_wake_interval_us = 3000` | 1,216 | 138.0 | 177.9 | 34.68 | 0.99994 |
| `adaptive_intervals = false` | 1,622 | 128.8 | 173.6 | 34.53 | 0.516 |

## Decisions

- **Wake intervals became 2,000 and 1,000 us.** The member's interval is the largest single gain: 20% of the CPU time
  for 6 ms of p50. Raising it to 3,000 together with a batch interval of 20 ms and an aggregator interval of 2,000 gave
  1,275 us and a p50 of 149.6 ms on another host, so the gains do not add up, while the delays do.
- **Hedging, not two replicas.** Asking two lowers p50 by 6 to 12 ms, for 3% more CPU time and 65% more bytes between
  organizations (8,549 against 5,197 per query).
- **An adaptive cut-off.** The fixed one costs 35 ms of p50, and its gain in responders is within the noise.
- **The token cache stays,** although it gains nothing on a population of 500 million in 7 s. It is there for hot
  identifiers: `hot-queries.toml` costs aggregators 166 us per query against about 650.
- **All acceptors send shares, and all aggregators coordinate** (406b24d, [failure-detection](../design/failure-detection.md)). One coordinator saves
  11% against two, and five cost 5% more, but a failure hits every query in flight at a coordinator. On `peak.toml`,
  the two changes together cost about 4% of CPU time and lower p50 by about 4 ms. `docs/performance.md` has their one
  run of `faults.toml`, which was no better overall.
- HTTP/1.1 saves the generator about 10 us per query, and the nodes nothing.

## What failed

**Comparing settings at saturation.** The second series ran at 24,000 queries/s, which its host could not sustain. The
nodes then use 25 cores whatever the setting, so every row showed 1,042 to 1,050 us, and the unchanged setting gave
verdict fractions of 0.07 and 0.23 on a contended host. `queue_target_ms = 25` was measured only there (0.86), so its
effect is unknown.

**Compiler settings,** in that same series and under contention: thin LTO 976 us, fat LTO with one code generation unit
912, and that with `opt-level = "s"` outside the cryptography 963. The three builds, run at once, took 128, 308 and
234 s. The result is inconclusive, so the build stayed as it was.

**The first admission rule.** At 32,000 and 40,000 queries/s, e73abeb gave about 3,000 verdicts/s, and half of all
queries were late: it refused them after doing their work. With the present rule, 48,000 queries/s give about 18,000.

## Profile

At 12,000 queries/s (5906ad2), 58% of the machine is busy. Of that, curve arithmetic is at least 37% and the kernel
28%. No other function exceeds 2%.
