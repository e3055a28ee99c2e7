# API tokens

## Problem

One token per member could do everything, rotating it gave 401s, and `config generate` brought an old one back.

## Decisions

| question | choice | rejected |
|---|---|---|
| Where does a check read? | An `ArcSwap` copy of the replicated table, by BLAKE3 hash. | The leased state: queries would fail whenever the store is stale. |
| What does revoking `config` revoke? | Every node's `http.api_token`, whatever its value. | One value's hash: nodes can differ, and `config generate` can write another. |
| A well-formed unknown token? | Ask the leader, in one shared request per 10 ms; 503 without a lease. | 401 at once: clients do not retry it, and a follower may lag. |
| Can a name be reused? | No, so tables merge by union and late retries change nothing. | Reuse: a late revocation would hit the new token. |
| How do `read` and `submit` reach a node of 0.3.0? | As new bits of the scope byte, for which it grants nothing. | `report` with a restricting bit: that node would ignore the restriction. |

One check among 100 tokens costs 352 ns of CPU (`measure_store tokens`, one run, development profile).

## A revoked token must stay revoked

In 0.3.0 a starting node trusted the disks of a majority. Tests showed four ways back for a revoked token, and a fifth fault:

| fault | choice | rejected |
|---|---|---|
| Two of three nodes start on old or empty disks. | No disk confirms a table. The leader does, or N - 2 confirmed nodes, which must include one of the three that hold a revocation. | All disks, or attested ones: a follower's disk may hold the revocation only in its log, which is not replayed without a leader. |
| With five nodes, one that missed the revocation confirms a new node. | The same rule. A revocation also returns only once three nodes have applied it, or after the request timeout. | Failing after that timeout: the revocation is committed. |
| Every data directory is empty. | Each node mirrors its table to `manifest_dir`, which must outlive `data_dir`, and commits what the replicated table lacks. | The aggregators as witnesses: they would learn of a member's credentials, and a revocation would wait for them. |
| A restore onto new machines. | The backup carries the hashes, bound to the member and consortium. Named tokens are restored first, and the revocation of `config` last. | Unbound tokens: backups also move reports to a staging system. |
| A revocation shares a batch with a report, and waits for its publication. | Token changes and compactions bypass the write queue. | Answering early from the shared batch: a full queue would still refuse a revocation. |

A missing token is committed as a creation, followed in the same entry by its revocation if it has one, so nodes of 0.3.0 need no new
command. Revocations are always inherited. Active tokens are not inherited from an abandoned history, which may have revoked them
later ([tokens-lost-on-old-disks](../bugs/tokens-lost-on-old-disks.md)). A node no longer tells peers that it has read its disk, since a peer of
0.3.0 would count that towards a majority.

The costs:

- When a majority restarts while a node is missing, queries are refused until the store has a leader: about 4 s after a process
  restart ([attestation](attestation.md)), and until the attestation after a reboot. 0.3.0 answered at once.
- A starting node refuses status requests for up to 2 s if a sibling is missing.

## Queries at a node whose table is unconfirmed

They got 503, which is neither a verdict nor a refusal (P1). With five nodes per member, the promise check's `restart_stale_majorities`
counted 893 such responses more than 5 s after a node's start; they lasted until the missing nodes returned.

| option | result |
|---|---|
| run the query | rejected: a revoked token would get verdicts |
| refuse every well-formed token | rejected: anyone could make the node read a body, and learn k |
| refuse provisionally if the node's own table grants the scope `query` | chosen. The identifiers are not read, and the connection stays unauthenticated |

The refusal carries the nil UUID for a `payment_id`. The derived ID is a keyed hash, with which a revoked token could link a payment to
what aggregators see; a random ID would let a retry open the payment under a second ID. The cost is that clients retry a refusal
once by default, whereas they retried a 503 until their timeout. They try that node last in later calls.

## A node that is cut off

A confirmation lasted for the life of the process, so a partitioned node gave verdicts to a revoked token indefinitely. The node cannot tell a
partition from siblings that are down, and in that case it is all that serves the member's payments.

| option | result |
|---|---|
| refuse when the lease ends | rejected: the loss of two nodes would stop payments after 3 s |
| refuse after an hour in every group | built, then narrowed: with two of three nodes down it stopped payments that 0.3.0 served, and guarded only against a replaced node that was left running |
| no limit in a group of three, where a revocation needs every node | chosen. A revocation that is not in effect on three nodes now gets 503; before, it was acknowledged after the request timeout |
| in a larger group, refuse an hour after the last confirmation | chosen. Load balancers move on, and an operator has time to react to the store's alert |

## Expiry

| clock | result |
|---|---|
| the node's wall clock | rejected: a clock that is behind admits an expired token |
| the latest of all clocks | rejected: one clock that is ahead gives 401, after which clients try no other node |
| a revocation that the leader commits at the expiry time | rejected: queries are served without a leader, and a wrong clock would revoke for good |
| the store's range of possible times ([agreed-time](agreed-time.md)) | chosen: valid before the range, 401 after it, and 503 within it |

The expiry times follow the records in the table's row, so a row of 0.5.0 still decodes.

## A restore that leaves no admin

The rule that keeps the last `admin` token also applied to revocations from a backup or a node's file, so `config` stayed valid once the fence had
revoked the backup's other `admin` tokens. Those revocations now bypass the rule, and `restore` names the remedy, `http.recovery_token`. A warning alone
was rejected: the operator revoked `config` because it had leaked or was shared. Revoking it whenever the fence has its tag from an earlier history was
rejected too, because a member without a backup needs it.

## Limits

If every node directory is old or lost, only the backup is left, and it lacks later revocations. A node that is cut off
from all its siblings uses its own table for status, manifests and attestation.
