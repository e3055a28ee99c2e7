# Attestation

## Problem

No node trusts its disk, so without a running majority a recovery needed every node. One aggregator missing and two restarted
stopped all queries, with four of five running on intact disks. A store of three stopped with one node missing and one restarted.

## Options

| option | result |
|---|---|
| vote at once on IDs newer than the restart | rejected on paper: three partitioned acceptors with jumped clocks open an ID twice |
| a clean-shutdown flag on the disk | rejected on paper: a backup contains it, and a crash omits it |
| only an operator attests | every crash then waits for a person |
| a marker outside the disk that follows every sync, and an operator after a reboot | chosen. It costs one 512-byte write to a tmpfs for each sync |

The marker is written after the sync and before the reply. The disk may be ahead of it, but never behind. It becomes *intact*
only when a recovery completes, so restarting a half-recovered node attests nothing. The operator's attestation names a random
incarnation and stays in memory, so that no start-up script can contain it.
A store node is ready only once its marker is intact: a test that killed nodes as soon as they were ready hung in 35 of 40 runs
before that rule, and in none of 40 after it.

Attested sources are a last resort, after 1 s for aggregators and 3 s for a store. An ordinary restart does not depend on the marker.

## A marker can be true and still superseded

A node moves to another machine, votes there, and returns to the first, whose disk and marker still agree. I first overlooked this.

- **Aggregators.** The move was a recovery from t other nodes, so one of the new sources knows its epoch. Acceptors keep each
  peer's last recovery epoch in memory. After a start they assume the disk's epoch for all, which can only withhold an
  attestation and needs no new format. A finished recovery announces its epoch, or idle nodes would seem superseded.
- Syncing a new epoch would make a superseded marker look current, so it is revoked first.
- **Store.** The marker lists the Raft IDs that ran on its disk. The node's voter in the highest log must be one of them.

## A failed recovery must not supersede its own marker

Sources recorded a recovery in round 2, and a marker was compared by its disk's epoch. A node whose own write of that epoch
[failed](../bugs/failed-recovery-discards-marker.md) therefore looked like one that had recovered elsewhere.

| option | result |
|---|---|
| sync the epoch locally before any peer is asked | rejected on paper: the node can sync it alone, and a replacement then takes the same epoch |
| record every recovery in round 3 | rejected on paper: between the rounds, a replaced process could enter its replacement's epoch |
| never record a recovery that has an intact marker | rejected on paper: a snapshot of the whole machine would count after later recoveries |
| record the incarnation with each epoch, in the marker and at the peers | not built: a marker needs a list of its attempts, and merges need a rule for two incarnations with one epoch |
| compare a marker by its *confirmed* epoch, and record a recovery with an intact marker in round 3 | chosen |

Such a recovery names its marker's confirmed epoch in round 2, and a source that knows of a later recovery refuses. Any other process of the node needs t peers
as sources, and so shares one with it. After round 2, no such process has therefore recovered since, and none can get an epoch up to the new one.
The marker then confirms that epoch, and only then do the sources record it. After round 3 they hold what they held before this change.

The confirmed epoch also closes [a gap](../bugs/marker-with-replacements-epoch.md) of the old comparison. The records are now [on the disk](../bugs/reboot-discards-absent-marker.md),
so the assumption above remains only for the log of an earlier release without a marker.

## The store needs more than a majority

A generation can begin with one voter, so a missing node may be a quorum by itself. The model gained markers, operators and moves:

| rule removed | first failing seed |
|---|---|
| compare the marker with the disk | 577 |
| the voter ran on the marker's disk | 1,092 |
| no prepared generation that the logs lack | 1,668 |
| a generation of two nodes is numbered below the next one of three | 7,917 |
| each voter set has as many attested nodes as there are others | 12,912 |

The fourth rule was missing from my design. Two nodes start a generation and both lose their disks; the third then leads to the same
number again, and an old disk outranks acknowledged entries. Generations on three disks are now multiples of 256, and the others
count up between them. Without it, 28 of 200,000 schedules fail, and none of the 2,000 that the tests run.

I found that rule while guessing at the cause of another failure, and the guess was wrong. In that trace two of three nodes had
both returned to earlier machines while the third was unreachable. No participant can know that, so the rules alone do not cover it; the witness
does ([majority-on-earlier-machines](../bugs/majority-on-earlier-machines.md)). The table's other seeds are from schedules that include that case.

## Results

- The store's model: no violation in 200,000 schedules.
- The simulator: no violation in 60,000 register schedules and 1,000 system schedules. Its traces detect each of the four `attestation` mutations.

Time from the start of the killed processes, in a debug build with 6 members of 3 nodes, at a load average over 100:

| missing | restarted | until | runs |
|---|---|---|---|
| 1 of 5 aggregators | 2 | the first verdict | 1.7 to 2.2 s, 5 runs |
| 1 of 5 aggregators | 4 | the first verdict | 1.6 to 2.0 s, 5 runs |
| 1 of 3 store nodes | 1 or 2 | both are ready | 3.7 to 4.4 s, 6 runs |

## Known limits

- Nothing detects a machine that is resumed from a snapshot of its memory, a majority that returns to earlier machines, or the
  original of a moved disk whose copy an operator attested, except a store's witness in the last two cases, and [a committee's](../bugs/unnoticed-loss-of-values.md).
- A store needs a missing founder if [too few logs continued its own](../bugs/prepared-generation-needs-every-node.md#what-remains).

[relay-recovery](relay-recovery.md) applies attestation to the relays.
