# Adding a committee without opening an ID twice

## Problem

A routing entry says that query IDs with a timestamp from `from_ms` on are spread over more committees. An acceptor
refused the keys that its own newest manifest gave to another committee, and that was the only guard. So an old committee
that had not received the entry, or had lost it with a disk, could open an ID, and the new committee opened it again.
The commands demand 60 s of notice, but a client picks the timestamp, a partition can outlast any notice, and P7 forbids
relying on a clock.

The gap was found by reading. With the fix removed, the simulator shows it within its first few seeds, and the end-to-end
test `query_ids_that_move_after_they_were_opened_keep_their_answers` fails.

## Options

Only the last was built; the others were rejected on paper.

| option | result |
|---|---|
| longer notice, and an operator who checks every node | the state before; a replaced disk undoes the check |
| put the manifest version into the query ID | clients create IDs offline, and the ID would no longer be a plain UUIDv7 |
| ask the old committee in phase 1 of every moved key | safe, but the old committee keeps its share of the prepares for ever, which defeats the purpose |
| let the old committee agree on a cut-over timestamp above all its values | needs a consensus of its own, which must survive bad disks; gateways could not route from the manifest alone |
| hand the moved values over once, before the new committee's first vote | chosen: no cost per query, no new disk record, and it reuses the rounds of recovery |

## Design

An acceptor of a committee that no routing entry uses does not recover, and so does not vote. Once an entry uses it, it
does the following with each older committee, and then runs its ordinary recovery.

1. It finds a quorum of *voting* acceptors that have its manifest version on disk. From then on these refuse the moved keys.
2. It raises its own epoch to the highest of theirs, so its own recovery ends above every ballot that they promised.
3. It merges their values for moved keys, and then takes their watermarks. Every reply must come from the process that
   answered step 1.

Two rules apply to every committee. An acceptor refuses a moved key in phase 1 as well as in phase 2. And a recovering
acceptor waits until it has the newest manifest that any source reports.

Why this suffices: a value that the old committee ever chooses has a vote in the quorum of step 1, cast before that quorum
had the entry, so each new acceptor merges it or a later ballot's copy. Every old ballot has a promise in that quorum, so
it is below the new committee's ballots. Step 3 shows that all sources were alive after all had the entry. A source that
loses its disk later therefore meets the entry in its own recovery.

## Details that the first sketch got wrong

- **Refusing only accepts is not enough.** An old coordinator could still finish phase 1 in a high epoch, and place a value
  on an acceptor without the entry. A new acceptor with a late handover would import it above the value that its committee
  has chosen. The mutation "no promise for a moved key" shows this.
- **Filtering by the requester's committee loses values.** A key can move from committee 0 to 1 and then to 2. A source with
  the later manifest would withhold it from committee 1, which may still vote on it. So a source hands over every key
  that it no longer owns. With proper notice there are none.
- **The count of committees could decrease.** That moves keys to a committee which already votes and runs no handover.
  Validation now refuses it. Removing a committee would need a handover for each routing entry, and is not built.

## When a restart repeats the handover

A source has to read every bucket from `from_ms` on in order to find the moved keys, which after an hour is its whole
store. Repeating that at each restart of a whole committee would be slow, and would make it depend on the older ones.

A flag in the store would have changed the disk format. The watermark serves instead: it is now written only as the last
step of a recovery, or later, so a watermark above 0 shows that the store has been through one. The handover is skipped if
a quorum of the sources report that. One is not enough, because a damaged store can keep its watermark and lose values.

## Cost

Nothing per query with one committee. With several, phase 1 hashes each key once more. The links between committees exist
only during a handover. The new committee cannot start while an older one lacks a quorum, and its IDs get provisional
refusals until then.
