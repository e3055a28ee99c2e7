# Aggregator recovery

## Problem

Paxos assumes that an acceptor never forgets. Here any start may be from an old, damaged or empty disk, and the node
cannot tell. A forgotten vote or promise lets a second value be chosen, which opens a query ID twice (P2, P6).

## Options

The first three were rejected on paper.

| option | result |
|---|---|
| trust the disk if its checksums hold | a restored backup has valid checksums |
| abstain for the retention period | an hour without a vote after every restart; it also relies on a clock |
| copy the peers' values, then vote | restores neither the promises nor a vote whose accept is still on its way to the others |
| void the past with a new epoch, then copy the values | chosen. Promises then need no disk, so phase 1 has no sync |

`docs/protocol.md` lists the rounds.

## What each rule is for

Each rule was removed by itself (`crates/simulator/mutations.toml`). The traces are in
`crates/simulator/tests/traces/recovery.rs`, on five nodes.

| rule | what happens without it |
|---|---|
| t voting sources, or else all nodes | the sources miss the one node that still has a chosen value |
| the fence | a0 and a1 vote, and a0 forgets. The late accept reaches a2 and completes the quorum, while a0, a3 and a4 know nothing |
| a source must stay the same process | a0 reads the empty a1; a1 recovers from a2; a2 loses its disk; a0 reads the empty a2 |
| an epoch is used only once it is on a quorum | a0 promises in epoch e, loses its disk, reads e - 1 from its sources, and enters e again |
| sources sync the epoch before they reply | a power loss takes the epoch from all of them, and the previous row follows |
| the confirm round | each source replies and loses its disk before the next one hears of the epoch, so it is never on a quorum |
| random request IDs | replies to an earlier run give an old epoch |
| the watermark after the values | a value expires at the sources between the two reads, and the node has neither |
| sync before the first vote | a node counts as recovered while the merged values are only in memory |

**The confirm round matters only when epochs are far apart.** The first attempt at its trace, on paper, failed: a source
that loses epoch e and recovers picks e again by itself. The trace needs a node whose epoch is well above the others', as
after several restarts that reached no peer.

**One rule is redundant.** An acceptor syncs a ballot's epoch before it promises in it. No trace or schedule notices its
removal, and none should: a coordinator learns an epoch only after the confirm round, so every later recovery reads it
from a source anyway. It costs at most one sync for each epoch, and stays.

## Review of the first implementation

The simulator was written after the recovery code, and found no violation in it within one committee. The review that
went with it led to these changes:

- The sources' watermarks were written as each reply arrived. They are now written once, at the end, so that the
  watermark marks a recovered store (`committee-handover.md`).
- A recovering acceptor ignored its sources' manifest versions. It now waits for the newest.
- A peer's ballot with round 2^64 - 1 made the local round overflow: a panic in a debug build, and reused ballots in a
  release build. Corrupted frames found it. Observed rounds are now capped at 2^63.

## Known limits

- With fewer than t nodes voting, recovery needs all n. An empty replacement stands in for a dead node, and counts as a bad disk.
- The first watermark of a committee is taken from its median clock with no rate limit. If a majority of clocks is a day
  ahead at the very first start, current IDs are expired for a day. Later jumps move it at most twice as fast as real time.
- A coordinator reports an ID as expired when the first acceptor says so, so the fastest watermark decides.
