# The baseline

The tag `baseline` (b82d1f6) is the first commit that ran the whole query path on 40 members. Its figures are from
32-core virtual machines, and no run had a violation.

| workload | verdict fraction | p50, ms | responders | CPU per query, us | wait for the host's cores, s |
|---|---|---|---|---|---|
| `peak.toml`, first run | 0.009 | 10,000 | 32.4 | 1,626 (945 member, 681 aggregator) | 450 |
| `peak.toml` | 0.032 | 4,726 | 32.0 | 1,778 | 190 |
| `peak.toml` | 0.291 | 234 | 33.1 | 1,877 | 19 |
| `peak.toml` | 0.852 | 161 | 34.6 | 1,846 | 7 |

It had no admission control and ran at the machine's limit, so a little contention decided whether its queues grew.
`steady.toml` at 24,000 to 48,000 queries/s gave no verdicts. `quiet.toml` (12 s) gave a p50 of 116.9 ms, a p99.9 of
175.3 ms and 38.35 responders on 1.6 cores.

## Later commits against it

| commit | workload | verdict fraction | p50, ms | CPU per query, us |
|---|---|---|---|---|
| e145e8d | `peak.toml`, alternating with the last three rows above | 0.99996, 1.0, 0.99999 | 137.6, 137.2, 138.2 | 1,232, 1,199, 1,274 |
| `baseline` | `steady.toml`, 12,000 queries/s, 8 s | 0.9910, 0.9958, 0.9967 | 148.5, 143.5, 137.5 | 2,039, 2,009, 1,998 |
| f442dca | the same, alternating with it | 1.0, 1.0, 1.0 | 122.0, 122.2, 122.4 | 1,515, 1,531, 1,515 |

f442dca needs 25% less CPU time than `baseline` at this rate, and e145e8d needed 33% less on `peak.toml`. In exchange,
its median on `peak.toml` is 14 ms lower than that of e145e8d, and it sustained 27,000 queries/s where e145e8d sustained
21,000 (for 6 s, on another host). `quiet.toml` had a p50 of 123.8 ms at e145e8d and 110.9 ms at f442dca.
