# A member whose disks are all empty or old

## Problem

The store survives two bad disks. With three, it cannot tell that anything is wrong: empty disks look like a new member, and
old ones like a restart. On 0.3.0, three nodes that started without their volumes became ready, answered `clear` with
`complete: true`, and published over their holders' good tables, because a superseded publisher raised its epoch by itself. Each
real directory that came back was then quarantined as diverged, and the next compaction deleted it: 30,004 reports became 0.

Only a record outside the disks can show this. The relays already keep one for each member: its signed minimum.

## What the record holds

| option | verdict |
|---|---|
| Refuse when the minimum's term is higher than the store's | Misses most cases. An empty group and a group that never restarted both have generation 256, and old disks pass the real generation after a restart or two. |
| Look for the minimum's leader in the store's history | Finds empty disks, but not a snapshot from the same term, which is the usual backup. Kept for minimums of 0.3.0. |
| The leader and its log index | Refuses inside the fault model: with one of three nodes down, a new leader publishes entries that only two disks have. |
| The newest entry that is on three disks, the *witness* | Chosen. A leader without such an entry of its own reads the previous witness from the relays and repeats it. |
| A new field in the minimum | Relays of 0.3.0 cannot store it, so protection would depend on the upgrade order. Trailing bytes in the signature fail their DER check. |
| The low bits of the stamp | Chosen. Relays only compare stamps. The index is masked with a key of the member, since it counts writes. |

A withdrawn member stored no further minimum, so its witness would have stood still. Holding every write until its witness is stored
failed two existing tests, which expect a withdrawn member and an import to be acknowledged without a round trip to the relays. So a write is
released at once within a second of a stored withdrawal, and the next withdrawal follows it. A write after a pause waits for its own.
That lost writes, and was [removed later](../bugs/witness-lag.md).

## Reading it

A relay of 0.3.0 answers `CheckSession` of the lowest session with the minimum, and says nothing if it has none. The status that answers the
following inventory marks that silence. Storing a lowest minimum as a probe would always get a reply, but would show a new member as withdrawn.

The quorum is that of the aggregators' own reads: all relays, or a recovered majority. At first, after 3 s, any majority that had a
minimum sufficed, because relays that restarted together might never recover. In the simulation, one relay that had missed a write and two on old disks
then gave an old witness. Relays are now [attested](relay-recovery.md) like acceptors, so the exception is gone.

An export used to pass without the witness if the store had any report. An old disk has some, and so has an empty one after a write that was never
acknowledged. Always refusing would keep a member from its data after a mere restart, so the attestation marker records that the disk had the witness.
That is proof only in a group of three, where every node holds every write. Otherwise the operator must ask for an unverified export. Searches and
single reads follow the same rule ([reads-from-old-disks](../bugs/reads-from-old-disks.md)).

Every run of Raft checks for itself. A verified flag in the replicated state would be on the old disks too.

## Letting the real directories win

| option | verdict |
|---|---|
| Start no generation without the witness | The real log would always be the highest. But the store could then neither export without the aggregators nor take a restore. |
| The group that is behind only refuses diverged nodes | Safe, but needs every real directory back, since the wrong group's generation is higher. |
| The same, and a refused node that has the witness founds the next generation | Chosen. One real directory suffices, and no new request is needed. |

Admission compared only the applied entry. After a power loss a real directory can have the witness in its log alone, so an unverified
leader compares the whole log.

A real disk and a group on empty disks can have the same term and the same leading node. If the real leader's random ID was the higher, that disk
seemed to have applied every read index of the other group. Its node held a lease, so it never started a recovery. A read now also needs the
last applied entry to be from the leader that gave the index.

## Restores and quarantines

A replicated "restoring" state would have let the bank's live writes be acknowledged while the holders still answer from the old tables. So only
requests that are marked as a restore pass, and `restore` accepts the loss as its last step. That raises the upper half of the epoch, with a
command that 0.3.0 decodes. Its own automatic raise changes only the lower half, and so does not count as consent.

A member without a backup first had to accept the loss and then import its files, and counted with a partial store meanwhile. `import --rebuild`
marks its requests as a restore. Marking every import would let a scheduled one succeed on the wrong disks, and be lost when the real ones return.

Keeping every quarantine would break the promise to erase within a day after each corrupt disk. A directory therefore names its history, and
a compaction deletes only a quarantine of the same one. A diverged store with reports is kept unless the node knew it to be behind.

## What remains

- A node of 0.3.0 does not check, and as leader it publishes. Its minimums also lack the index.
- A member that has never stored a minimum has no record. It has then acknowledged no write either, unless it ran 0.2.0 ([first-start-after-0-2-0](../bugs/first-start-after-0-2-0.md)).
