# Publishing standby tables

## Problem

A covered answer must include every acknowledged write, even if the owner died just after acknowledging it, and whatever disks
holders and aggregators come back with. Publishing must not reveal when a member files reports, must not make writes depend on
holders, and must be cheap enough for an idle cluster of 125 processes. `docs/standby.md` describes the result.

## Ordering versions

| option | result |
|---|---|
| the store's log ID, in versions and minimums | rejected on paper: its index counts the owner's writes for every holder and aggregator |
| a sequence number within a *session* (leader term and nonce) | chosen. The minimum advances every second, changed or not |
| allow any version with a stamp above the minimum | rejected: a restored store repeats terms, so a version from before the restore can outrank a newer minimum. A minimum allows only its own session |
| an epoch that each publisher learns from the relays, for restored stores | built first, and passed the simulation. On paper, relays with empty disks could then accept a new leader's epoch 0 while one other kept epoch 1. The epoch is now committed in the store |

## Recovering minimums

A relay can confirm a minimum, lose its disk, and recover from peers that the minimum has not reached yet. The owner then counts a
majority that does not exist. Acceptors solve this with epochs and a fence ([aggregator-recovery](aggregator-recovery.md)). Here a delay is enough,
because the 3 s lease already relies on clock rates: replies count for 1.4 s, and a restarted relay waits 1.5 s. It may confirm
writes meanwhile, so restarts do not delay acknowledgements.

Only committee 0 stores minimums. With a copy in each committee, an owner with an older manifest would skip a new committee, and a
new committee would know nothing of a dead owner.

## Transfer

- **Push, with a fetch for what was missed.** With fetches alone, an owner would upload each shard 12 times. A shard is one frame of
  at most 3 MB, so there is no chunking; that is why a shard has 524,288 entries instead of a million.
- **The owner keeps no tables.** It stores each shard's ID and key. A shard that every holder has lost is rebuilt.
- **Holders keep nothing on disk**, so their old disks cannot matter, and a stolen one holds nothing. The price: a restarted node
  fetches its tables again, and a dead owner is uncovered if all its holder nodes of one kind stop together.
- **Two receipts of each kind**, or one after 200 ms. Waiting for all would let one stalled holder delay every write.
- **An owner withdraws only when a write has waited 2 s.** Withdrawing whenever publishing is late hides that bit, but uncovers a
  member whose link is slow, which is when it needs cover.

## Sizes

Traffic is the delta D plus the base B over the rotation period R, and D must hold the changes of half a period. For a given rate, the
best D is proportional to the square root of B. A fixed delta that withdraws on overflow would leave a small, busy member uncovered,
and rebuilding shards on demand would show its rate exactly. It doubles instead, which shows the rate within a factor of four.

## Idle cost

40 members of 3 nodes send about 2,900 frames a second, by count: 1,040 payloads, 640 receipts, 600 inventories, 400 for
minimums, 150 statuses and 80 for reads. Each relay syncs 8 times a second, measured. The profile is flat: wake-ups with cold caches.

CPU is the standby threads' scheduler time over 10 s, in a test build with a million identifiers and injected link delays.
The machine was overloaded throughout (load average 24 in the first row, 95 to 180 in the others), which inflates every figure.

| change | member nodes, cores | aggregators, cores |
|---|---|---|
| first version, with a synthetic store: every payload signed, a status for every inventory | 0.43 | 0.23 |
| MACs under one signed key block (1,280 to 240 signature operations a second, by count); unchanged statuses every 4 s | 0.37, 0.38 | 0.28, 0.32 |
| a relay sleeps 8 ms before it waits for events; alternated with the previous row | 0.36, 0.34 | 0.22, 0.20 |

The first two rows differ in load and in the transport, so those two changes' own gains are unmeasured. P-256 arithmetic was over 11%
of the first row's profile. [standby-traffic](standby-traffic.md) continues this.

## What each rule is for

Each rule was removed by itself from `crates/publishing`, and these tests of its simulation failed.

| rule | test |
|---|---|
| only recovered relays count in a majority | `two_old_disks_do_not_revive_a_stale_version` |
| the delay before a recovery; the timeout on confirmations | `confirmation_from_before_a_recovery_does_not_count` |
| a majority stores; a majority is read | `minority_of_relays_neither_acknowledges_nor_covers` |
| a minimum after a withdrawal includes every released write | `writes_continue_while_all_holders_of_one_kind_are_down` |
| a publisher releases no write of a later term | `deposed_leader_neither_acknowledges_nor_supersedes` |
| a minimum allows only its own session | `owner_that_is_restored_to_an_earlier_term_is_covered_again` |
| new holders get new shards | `table_holder_that_becomes_a_key_holder_gets_only_keys_of_new_shards` |

The random schedules alone caught none of the first three rows, and the store majority and the last row survived the first scripted
tests too.
