# The benchmark peers

## Problem

A claim that a private verdict is cheaper than a plaintext fan-out is only as good as the fan-out. It must run the same
traffic and delays, and be built as well as a competent team would build it.

```sh
cargo build --release -p nilhaven-baselines --example nilhaven-baselines
peers=target/release/examples/nilhaven-baselines
$peers unary --workload workloads/steady.toml --rates 4000,8000,12000,16000 --json unary.json
$peers batched --workload workloads/steady.toml --rates 12000,24000,48000,96000 --json batched.json
$peers cryptography --workload workloads/peak.toml --json cryptography.json
```

## Scatter-gather

Both modes use Nilhaven's launcher, certificates, allocator, HTTP server, index, scorers, scoring delays and load
generator, with one single-threaded process per member node. A gateway asks one replica of every member over gRPC and
mutual TLS. It asks the next replica 30 ms after the link's round-trip time (`--hedge-margin-ms`), skips a node until a
probe shows that its stall is over, and answers when every expected member has, or after 190 ms.

| decision | reason |
|---|---|
| `tonic`'s gRPC layer directly on `hyper` connections | `Channel` adds a queue and a task to each call |
| a fixed first replica per gateway | writes coalesce on fewer connections |
| the gateway sends 16-byte hashes | one hash per identifier instead of 40 |
| one timer per call for both link delays | injection costs the peer as little as possible |
| batches at most every 60 ms (`--batch-interval-ms`) | a gateway averages 100 queries/s at peak, so a 5 ms batch would hold one query |

These follow from reasoning and were not measured one by one. The peers also do less than Nilhaven: they store no
reports, record no decisions, have no cohorts, and inject only `member_down`. Without recorded responder sets, each
answer is checked against the bounds that its responder count allows.

The batched mode is a mesh, in which 120 gateways each batch their own queries. Relays that merge all gateways' queries,
as Nilhaven's coordinators do, would need fewer messages, so it is not the lowest possible cost without privacy.

### First runs

These ran with a load average of 150 to 330 on 32 cores, where the peer got about 3 cores. They show that the answers
are right. Their costs are inflated: the load generator alone took 125 to 220 us per query.

| run | verdict fraction | CPU per query, us | violations |
|---|---|---|---|
| unary, 10 members, 800 queries/s, two runs | 1.000; 0.958 | 4,521; 3,335 | 0 |
| unary, 10 members, 1,000 queries/s | 0.824 | 2,775 | 0 |
| batched, 10 members, 1,000 queries/s | 0.991 | 1,553 | 0 |
| either mode, 40 members, 1,000 queries/s | 0 | overloaded | 0 |

Apart from handshakes at the start, the profile is flat: a third is in the kernel, and no function exceeds 5%.

The first 40-member cluster never became ready. It has 14,400 connections, and a probe that timed out after 5 s caused
a new handshake, which probably delayed other probes. With a timeout of 60 s it started in both runs.

### Equal treatment of wake-ups

Nilhaven's nodes got wake pacing and huge code pages, so the peers got both too (`--wake-interval-us`, 3,000; no other
value was tried). On quiet 32-core machines, that took the unary peer at 4,000 queries/s from 7,086 us to 5,358 and
4,745, and the batched peer at 12,000 from 1,146 us to 759 and 544, each figure from another host. Without it, the
comparison would have flattered Nilhaven by a third to a half.

Two differences remain against the peers. Their member nodes run a timer for each call's injected delay, while
Nilhaven's aggregators apply the delays of member links; this cost was not isolated. And pacing leaves their 190 ms
cut-off too little margin, so up to 0.3% of unary answers are just late (at most 0.09% at f442dca, below the collapse
at 6,000 queries/s). `docs/performance.md` has the figures.

## `voprf` and `prio`

The libraries get their cheapest configuration: one OPRF server without proofs, two Prio3 aggregators, and the cheaper
of `Prio3Sum` and `Prio3SumVec`. That tolerates no failed server. In return, Prio3 proves that every value is in range,
which Nilhaven does not. `voprf` 0.5 uses `curve25519-dalek` 4, and so the AVX2 backend. Nilhaven's side is 3 of 5, with
each query in a batch of its own, which is its worst case.

CPU time per query of 2.3 identifiers and 40 members, over 1,000 alternating queries, under the same load:

| us | OPRF | sums | total |
|---|---|---|---|
| `voprf` and `prio` | 511 | 2,387 (`Prio3SumVec`: 2,532) | 2,898 |
| Nilhaven | 516 | 213 | 729 |

Nilhaven's OPRF takes 270 us in its own benchmark, so the load about doubled these figures.
