# Store: Raft on disks that may be old or empty

## Problem

Raft is safe only if a node remembers its votes and entries. Here any start may be from an old or empty disk, two disks
may be bad at once, and a node cannot tell. Catching up restores entries, but not a forgotten vote. The whole group may
also restart, so there may be no running majority to ask.

## Options

| option | verdict |
|---|---|
| Stock Raft, with `allow_log_reversion` | With Raft IDs reused, the model loses an acknowledged entry in its second schedule. |
| Keep IDs, and recover votes and entries from peers before voting | Not built. It needs a second consensus-like protocol on every start, around `openraft`'s internals. |
| A fresh ID per start; without a majority, all nodes freeze, copy the best state and tag messages with a generation | The starting design. Copying state is a second catch-up path. |
| The same, but the best node becomes the **only voter** and the generation is the upper half of the term | Chosen. |

With a single founding voter, everyone else comes in by the ordinary join, so there is one catch-up path. Messages need
no generation tag, since they name a Raft ID and every ID is new after a freeze. Every node is needed anyway, so the
lowest-numbered one coordinates, unless it lacks a link ([recovery-without-coordinator](../bugs/recovery-without-coordinator.md)).

The founder's peers [later became first voters too](../bugs/prepared-generation-needs-every-node.md), if their logs are prefixes of its own.

## Why it is safe

1. An ID runs once, so within a generation this is Raft with crash-stop nodes and membership changes. A log ID contains
   its leader's ID, so equal log IDs mean equal logs, across generations too. A joining node can keep its log.
2. *Prepare* succeeds only on nodes still in the freeze that they reported. So at some moment no Raft ran anywhere, and
   everything that is ever acknowledged in earlier generations was on three disks by then.
3. One of those disks is good, and reports a log with the entry. A higher last log ID belongs to the same or a later
   leader, whose log has the entry by Raft's leader completeness or, across generations, by induction.
4. The generation is on all disks before it is used. A good disk remembers it, so no later generation repeats it, and
   no old disk outranks an entry acknowledged in it.

Waiting for all nodes is necessary with five: if three restarted and one is missing, an entry may be on the missing one
and two bad disks. [attestation](attestation.md) later added a recovery from a majority whose disks are known to be good.

**The starting rule had a gap.** With three nodes an entry commits on two, and both apply it before the third has it. It
is not acknowledged, so the group may lose both disks and continue without it. A copy of one of those disks can come
back later. Raft repairs its log but never its state machine, so the node would count a report that the group does not
have. The state therefore records each leader's first entry, and the leader admits a node only if the node's last
applied entry is in that history. Otherwise the node discards its disk. Committing only at three copies would close the
gap too, but then a group of three could not elect a working leader, or renew leases, with one node down.

## The model

`crates/store/src/replication/recovery/model` runs Raft, admission and generations on 3, 4 and 5 nodes, with the production
decisions in `types/recovery_rules.rs`. A schedule has 40 faults. Raft RPCs are atomic, and snapshots are not modelled.
`NILHAVEN_MODEL_SCHEDULES=1000000` found no violation. The first 100,000 of those schedules contain 3.0 million
acknowledgements, 0.9 million generations and 1.7 million bad disks.

| rule removed | first failing seed |
|---|---|
| a fresh ID per start | 1 |
| all nodes, not a majority | 1 |
| three copies, not only a commit | 2 |
| the history check | 5 |
| freezing | 20 |
| highest log ID, not longest log | 823 |
| syncing the generation everywhere first | 1,170 |

The real code ran 480 rounds of random kills, one-way partitions and bad disks (four seeds, on three and on five nodes),
through 206 generations, with every outcome and sampled lookups checked, and no violation.

## What the model could not find

Delaying every `fdatasync` through `LD_PRELOAD` showed that a group never became ready at 250 ms.

- `openraft` publishes metrics only after its first loop, which includes a vote sync. The coordinator read an empty
  membership from the founder, and started generation after generation. A fixed 500 ms pause had hidden this on fast
  disks. The probe now asks the Raft core, and the pause is gone.
- An election needs several syncs in a row, and can time out before they finish. The election timer is now suspended
  during a vote sync and for 3 to 6 times its duration. This was fixed together with the first, and not observed alone.

| delay per sync | write outage when the leader fails (median of 3) | oldest lease | group restart |
|---|---|---|---|
| 0 | 0.9 s | 1.8 s | 0.7 s |
| 100 ms | 1.8 s | 2.3 s | 2.9 s |
| 250 ms | 2.8 s | 3.4 s | 6.3 s |
| 500 ms | 4.0 s | 3.8 s | 12 s |

So leases outlast a failover only while syncs take less than about 200 ms.

Flipping one byte of a data directory never gave a wrong state in 2,000 cases. It did abort the process when it hit
certain fields of a `fjall` keyspace manifest, until the store verified those itself ([security-review](../measurements/security-review.md)). Quarantining after a crash during
start-up was rejected: a kill at the wrong moment would discard a good disk.

## A leader that can send but not receive

Its heartbeats timed out after 1 s and were sent again, which reset the followers' election timers of 0.92 to 1.2 s. It then
led until its links' idle timeout. From `measure_store one-way` and `failover`:

| option | write outage | oldest lease | outage of an ordinary failover with syncs of 500 ms |
|---|---|---|---|
| before | 8.1 to 8.3 s | 3.7 s | 3.8 to 4.4 s |
| `openraft`'s `quorum_loss_probe_interval` of 1.2 s | 1.2 to 1.3 s | 1.9 s | 5.2 s; two runs of three did not end in 36 s |
| heartbeats time out after 3 s, like appends (kept) | 1.0 to 1.4 s | 2.0 s | not measured |

The library's option also silences a new leader whose followers are still syncing its vote. The longer timeout silences only a
leader that gets no response, and an ordinary failover still takes 0.8 to 1.0 s.
