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
  watermark marks a recovered store ([committee-handover](committee-handover.md)).
- A recovering acceptor ignored its sources' manifest versions. It now waits for the newest.
- A peer's ballot with round 2^64 - 1 made the local round overflow: a panic in a debug build, and reused ballots in a
  release build. Corrupted frames found it. Observed rounds are now capped at 2^63.

## Serving a recovery at peak load

With two nodes recovering, the three sources must vote on every query. A page is one second of decisions, whatever the
retention period. At 12,000 queries a second, reading one from a cold page cache takes 10 ms (p99 18), and it was read on
the thread that votes, about 17 times a second for each recovering node. That thread now only copies the page's record
locations, in 19 us (p99 74), and another thread reads and sends it. The copy is taken when the request arrives, so the
reply is the same as one that the network delayed. If the segments expire meanwhile the page omits them, which the
watermark's being read last already allows for.

The receiver merges on its acceptor thread, which is not voting. That thread's queueing time was reported to gateways as
overload, and no longer is during a recovery.

`peak.toml` traffic, about 2.5 minutes of generated decisions on every node, and two aggregators restarted with empty disks;
one run each on a contended machine. Ranges are over the seconds of each phase, in ms:

| | healthy p99 | two down, p99 | recovering, p99 | recovering, p99.9 | lowest verdict fraction in a second of the recovery |
|---|---|---|---|---|---|
| pages on the voting thread (`53a2609`) | 167-174 | 173-178 | 172-181 | 178-194 | 0.9992 |
| pages on their own thread (`e8e40fd`) | 167-172 | 174-182 | 171-186 | 176-196 | 0.9985 |

I expected a visible delay in the first row, and there is none: the pages were in the page cache, and a recovery is no
slower for queries than the outage before it. The change therefore shows no gain end to end. It is kept because an hour's
pages come from the disk, whose latency must not reach the votes.

With 55 minutes of decisions (2.3 GB), the two nodes had each copied about 30% after a minute, when the run was stopped
without latency figures. One page is in flight at a time, so an empty disk at peak needs about 3 minutes.

## A watermark that followed the clock

The watermark was the median clock less the retention period, and a committee's first one had no rate limit. Three of five clocks
8 h ahead for 4 s therefore expired every current ID for seven hours, with every node ready.

| option | result |
|---|---|
| lower the watermark after a correction | rejected on paper: it reopens the IDs that were deleted meanwhile |
| raise it only to the end of the newest deleted bucket, and keep the clock's position (the *horizon*) in memory | chosen. No format changes, and an idle acceptor no longer syncs every second |

The horizon keeps the rate limit. The watermark also marked a recovered store, so a recovery now writes at least 1.

| the horizon after a start | result |
|---|---|
| the clock less the retention period | rejected on paper: it deletes the last hour's answers in the same 4 s |
| the newest value less the retention period | failed `restart_with_wrong_clocks`: one ID from clocks 2 h ahead expired all others at an age of 1 to 2 minutes (1,540 retries) |
| the oldest value | rejected on paper: a store younger than the retention period starts to delete at once |
| the watermark, or the oldest value less the retention period if that is later | chosen. In steady state the watermark is the previous horizon. A store that has deleted nothing yet keeps values up to half a retention period longer |

A coordinator reports an ID as expired when the first acceptor says so. An acceptor whose watermark is ahead of the clock therefore
abstains, so that the others can serve and members see the fault.

## Known limits

- With fewer than t nodes voting or attested ([attestation](attestation.md)), recovery needs all n. An empty replacement stands in for a dead node,
  and counts as a bad disk.
- If a majority of clocks stays ahead by [more than the log can hold](../bugs/long-clock-error-stops-committee.md), the committee cannot vote until real time passes them.
