# API tokens

## Problem

One token per member could do everything, rotating it gave 401s, and `config generate` brought an old one back.

## Decisions

| question | choice | rejected |
|---|---|---|
| Where does a check read? | An `ArcSwap` copy of the replicated table, by BLAKE3 hash. | The leased state: queries would fail whenever the store is stale. |
| What does revoking `config` revoke? | Every node's `http.api_token`, whatever its value. | One value's hash: nodes can differ, and `config generate` can write another. |
| A well-formed unknown token? | Ask the leader, in one shared request per 10 ms; 503 without a lease. | 401 at once: clients do not retry it, and a follower may lag. |
| A node that has just started? | 503 for queries until a confirmed sibling or a majority has sent its table. | Trusting its disk, which may be old; waiting for a leader, which may need every node. |
| Can a name be reused? | No, so tables merge by union and late retries change nothing. | Reuse: a late revocation would hit the new token. |

The cost: a node that starts while all its siblings are down answers no queries, which it did in 0.2.0. A majority whose
disks all missed a revocation accepts that token for queries until it reaches a node that has it.

One check among 100 tokens costs 352 ns of CPU (`measure_store tokens`, one run, development profile).
