# Detecting a paused node in the Rust client

## Problem

With one node paused, 30 of 1,200 calls exceeded 200 ms. A failed node was avoided for 5 s, and then cost more calls. The
benchmark had its own failover, which remembered nothing.

## Options

| option | result |
|---|---|
| Hedge at a latency percentile | Not built. A query takes 110 to 150 ms, so the second attempt is always late. |
| Hedge after 50 ms | Not built. It doubles every query. |
| **Probe `/readyz` after 20 ms without any response from the node, and hedge 20 ms later** | A busy node needs no probes, since it keeps answering other calls. |

A node that failed stays last until a probe or a call succeeds. Hedges and retries of refusals share a budget of 10 a second plus a
tenth of the calls. An `overloaded` refusal does not demote a node, because its load would move to equally busy ones.

## Evidence

In virtual time (`crates/client/tests/node_pool.rs`), with 125 ms queries, only calls that began 30 to 125 ms before the pause are
late, and three kinds of overload add at most 12.5% of attempts.

On real processes the gain is **not shown**. Calls that were late or refused, of 1,200 at 200 a second, with 6 members and one
node paused after 2 s, in alternating runs:

| | run 1 | run 2 | run 3 |
|---|---|---|---|
| no early probes | 32 | 59 | 15 |
| probes after 20 ms | 38 | 69 | 75 |

The machine had a load average of 73, and 9 of its 32 cores were stolen just before. The median query took 132 to 157 ms, so a hedge
after 40 ms had little chance. Without probes 0, 1 and 0 calls got no verdict, and with them 0, 20 and 33. My guess is that
hedges in stalls of the whole machine spent the budget that retries needed. This needs repeating on a quiet machine.

## Dead pooled connections

A firewall that forgets its state leaves every pooled connection silent. The Python client tried them one by one, so with 34 pooled,
8 queries in a row failed. With one URL the Rust client made one attempt per call, and an import waited out its 120 s.

| option | verdict |
|---|---|
| TCP keep-alive or a user timeout | Rejected: a proxy that has lost its other side still acknowledges. |
| A timeout per attempt in Rust | Rejected: it adds a timer to each query, and abandons a slow batch that would have succeeded. |
| Replace a node's whole pool after an overdue attempt, and in Rust hedge once at the same node when no other is left | Chosen. It uses the call's existing timer and the hedge budget. |

A slow node looks the same as a dead connection, so a pool is replaced at most once in 5 s, which bounds the extra handshakes.
