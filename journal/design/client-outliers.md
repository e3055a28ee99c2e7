# Avoiding a gateway that keeps stalling

## Problem

In most runs on separate machines, over half of the lost queries were at the gateways of one or two machines whose network or CPUs
stalled again and again for 30 to 150 ms. In one run three nodes on one machine lost 604, 347 and 230 of 2,800, and the same members'
other nodes almost none. Clients kept sending such a node a third of their queries, because one good answer made it healthy again.
Probes do not help: a stall of 80 ms is over before a hedge could answer.

## Options

| option | result |
|---|---|
| Keep a node demoted for a fixed time after any failure | Not built. A cause that all nodes share would demote them in turn, and move all load to the last one. |
| Weight nodes by their miss rate | Not built. A rate needs traffic at the bad node, and that traffic is what is lost. |
| A decaying miss count; an outlier has at least 1 more than twice the others' mean | Works until the others are busy. Their `overloaded` refusals are no misses, so the outlier stays out while they shed its load. |
| **The same, with the others' `overloaded` refusals added to their mean** | Chosen. The outlier returns as soon as avoiding it costs about as much as using it. |

The decay, with a half-life of 5 s, is also the hold-down: 4 misses exclude a node for 10 s, 64 for 30 s, and the cap of 4,096 for
60 s. One miss alone excludes nothing. Only as many nodes are excluded as leave a *healthy* majority in rotation; otherwise one dead node
and one outlier of three would put all load on the third. So with two nodes there is no outlier.

Silence counts once, however many queries are in flight, so a node that paused once gets queries again as soon as it answers a probe.

## Evidence

The fraction of queries that were late or refused, in virtual time (`crates/client/tests/node_pool/outliers.rs`,
`python/tests/test_outliers.py`). One of three nodes takes 150 ms and stalls for 80 ms every second. Each figure is from one run.

| client and load | rotation | misses only | chosen |
|---|---|---|---|
| Rust, 333 queries/s | 1.00% | 0.06% | 0.06% |
| Rust, 32 queries/s | 0.96% | 0.13% | 0.10% |
| Rust, 10 queries/s | 0.97% | 0.00% | 0.08% |
| Python, 32 queries/s | 1.15% | 0.25% | 0.25% |
| Rust, nodes 83% busy, refusals not retried | 6.5% | 19.4% | 6.5% |
| Python, the same | 6.1% | 17.6% | 6.1% |

The Rust figures at low rates vary with the random first node. Where every response is late, the three nodes still get equal shares, from
0.1 to 500 queries/s.

## Limits

- `overloaded` refusals that come from the aggregators raise the baseline too, so less is avoided during an overload.
- Scores are counts, not rates. If all calls prefer one node (`queries.single_gateway`) and a shared cause makes them late, that node
  is an outlier until the others have missed as many, so by calculation up to half of the calls move.
