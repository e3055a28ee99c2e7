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
175.3 ms and 38.35 responders on 1.6 cores. That median is 7 ms better than that of e145e8d.
