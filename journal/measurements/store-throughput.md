# Store: cost per report, idle cost and bulk state

## Problem

A member's store must take 20,000 reports/s or an import of 50,000 identifiers/s, cost next to nothing when idle, and
share its cores with the query path. Figures are from the `measure_store` example on a 32-core virtual machine whose
load average, from other work, was between 30 and 250. They are single runs. CPU figures rise with that load, so only
pairs measured together or back to back are compared.

## Constant work on a hot token

Features hold maxima (latest day, largest amount), which a retraction cannot undo.

| option | save | retraction | built |
|---|---|---|---|
| a posting per (token, report), rescanned on retraction | one more write | linear in the token's reports | no |
| postings ordered by each attribute | four more writes | logarithmic | no |
| histograms per token | none for a first report, else one read and one write | the same | yes |

Most tokens have one report, and then the index entry is the histogram, so a new token touches no disk structure but its
report. That makes the index primary state: its changes are written atomically with the records and replayed after the
last checkpoint. It also lets filler tokens exist with no record at all. 200,000 reports on one token cost 186 us each
against 173 us on distinct tokens, and a retraction on such a token took 3.2 ms (p50), about one sync.

Expiry is a cursor over (time, report ID) that moves both ways. Deleting at expiry was rejected, because one clock jump
would destroy reports.

## Commit pacing

Plain group commit batches only what arrives during a sync. With 20,000 reports/s spread over 40 members, each sees 500
a second, too few to share a sync, and every report pays for its own syncs and wake-ups on three nodes. The leader now
gives concurrent small writes a common start time, at most one per 40 ms.

| `burst` | p50 | CPU per report |
|---|---|---|
| `commit_interval_ms = 0` | 5.8 s, overloaded | 1,387 us |
| 40 | 71 ms | 660 us |

A fixed delay for every write would limit a sequential client to 25 reports/s, so a write that overlaps no other starts
at once. Both rows used the glibc allocator. At low rates nothing is shared: in a real cluster at 120 reports/s the store
threads of 120 nodes used 0.65 cores for 4,200 wake-ups a second, with a flat profile. Applying small transactions on the
store thread would save about 3 of the 17 wake-ups of a commit, but a disk read would then delay heartbeats. Not done.

## Imports

| change | identifiers/s | load |
|---|---|---|
| 2 batches of 64 KiB in flight (commit 515afa3) | 12,000; 20,000 on tmpfs | 100 |
| 3 batches of 256 KiB | 28,000 and 35,000 | 30 to 65 |
| the example uses `mimalloc`, as the binary does | 59,000 | 35 |

The first two rows differ in load too, so the window's own gain is not isolated. The first guess was the disk, but tmpfs
gained little: the window divided by the latency gave the rate. With the larger window the apply thread is the limit.
A fifth of all samples were in `fjall`'s memtable skip list and about 15% in glibc's allocator. Sorted lookups per batch
and a smaller memtable are the next things to try.

Under overload, a batch inherited the deadline of its oldest write, so batches could reach the leader already doomed.
Writes with under a third of their timeout left are now failed in the queue. This was not measured by itself.

## Idle cost

The profile is flat, so the cost is the number of wake-ups. Measured at the same time, for 200 nodes:

| design | cores | oldest lease in a failover |
|---|---|---|
| heartbeat 200 ms, lease timer 500 ms, periodic coordinator check (commit 515afa3) | 0.51 | 1.6 s |
| heartbeat 300 ms, lease request sent with every second heartbeat response, coordinator woken by a failed renewal, slower keep-alive and follower maintenance | 0.28 | 2.0 s |

These changes were not measured one by one. In both designs a healthy lease request waits for the next heartbeat round
instead of causing its own.

## Cost at a low report rate

`measure_store steady` sends 120 reports/s to 40 groups of three. The aim was to halve its CPU time, and **it was missed**.
The variants ran side by side, once each:

| variant | cores | wake-ups/s |
|---|---|---|
| no reports | 0.21 | 1,306 |
| as it is | 0.77 | 5,065 |
| most requests that carry only a commit index omitted (6b090a6) | 0.72 | 4,877 |
| and transactions applied on the store thread | 0.65 | 4,188 |
| and the log synced there too | 0.63 | not counted |

I expected heartbeats and leases to dominate, but commits are 70%: 4.6 ms each over three nodes. The profile is flat, because
each commit runs through Raft, TLS, the engine and the file system with cold caches. None of the variants was kept. The first
delays a report on followers by up to 300 ms, and the others let a slow disk stop heartbeats, for 17% together. Only fewer
commits would halve the cost, and at 3 reports/s that means holding each acknowledgement for about half a second.

## Bulk state

The log and the state are separate `fjall` databases. A log sync then never flushes state writes, and a snapshot or a
preloaded history is a directory that is built aside by sorted ingestion and published by a rename. Replicas hard-link
its tables. With 50 million identifiers a node served 2.4 s after a restart and 23 s from an empty disk, and no lookup on
the other nodes was stale meanwhile. Building that one member took 233 s on one thread of the loaded machine.
