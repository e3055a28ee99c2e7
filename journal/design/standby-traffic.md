# Bounding standby traffic and memory

## Problem

Release 0.3.0 bounded neither. A burst of changes raised the relays' output twentyfold for hours. A first publication of 2 billion
identifiers sent 4.2 Gbit/s through an aggregator whose delay's tail grows from 0.5. A minimum or a receipt waited behind every 3 MB
shard on its connection. A holder took any table: under `ulimit -d` of 300 MiB, with 243 MB of tables, it aborted. And 40 idle members
sent each other 78 Mbit/s.

All runs below are release builds on one shared 32-core machine, with a load average of 20 to 60.

## The change budget

The delta must fit a burst at once, or the owner is uncovered. What was wrong is that every doubling lasted an hour, although the faster
rotation had drained the burst in seconds.

| option | result |
|---|---|
| rebuild all shards on overflow, and never double | rejected on paper: the time between rebuilds shows a steady rate exactly, and a large owner withdraws meanwhile |
| a slow level for the rate, and a separate surge for bursts | rejected on paper: repeated bursts ratchet the slow level up, unless a second limit is added |
| a doubling lasts one rotation at its own speed, and the count then falls as far as that window's peak allows | chosen |

Every window costs the same bytes. In the model of `budget.rs`, 140,000 changes cost:

| capacity | burst lasts | extra, in hours of idle traffic | at most twice idle after | idle after |
|---|---|---|---|---|
| 65,536 | 1 s, 60 s | 2.6, 4.0 | 30 s, 129 s | 31, 32 min |
| 500,000 | 1 s, 60 s | 2.5, 2.8 | 58 s, 157 s | 31, 33 min |
| 20 million | 1 s, 60 s | 3.1, 3.2 | 23, 24 min | 53, 54 min |

A steady rate still keeps one level, for the eight rates from 0.1 to 1,000 a second that the test tries. Observers now also see when a
burst has ended. The count stops at 1 for a window, because a window of 14 s can miss a low rate.

With 40 members of 3 nodes, and 140,000 identifiers at each of eight, the relays sent (one run each):

| Mbit/s | before | 45 s | 75 s | 120 s | slowest batch |
|---|---|---|---|---|---|
| 0.3.0 | 60 | 1,376 | 1,348 | 1,297 | 1.27 s |
| now | 21 | 457 | 427 | 25 | 1.59 s |

The factor of 3 in the peak is from one copy for each holder, and the fall is from the budget.

## The relay's budget

- **Chunks, not whole frames.** A token bucket alone still emits 3 MB at line rate, and leaves a receipt behind it in the socket. Chunks
  of 64 KiB with a window of 1 MiB bound both. A second connection for shards would not limit what a relay receives.
- **Acknowledgements cost tokens, and go last.** That is the only backpressure on owners, and needs no threshold.
- **Notices instead of long timeouts.** A shard can wait for seconds, so its timeout would send it through two more relays. A timeout
  of 30 s would delay recovery from a real loss. The relay lists the waiting shards twice a second.
- **Shards keep a quarter.** With strict priority, a burst at all members would starve the rotation that alone shrinks their deltas.
- **Ten shards in flight instead of four, on all relays in turn,** so that the largest owner is not limited to one relay's budget. The
  gain of each is unmeasured.

40 members of one node, 200 million identifiers (5.5 GB of copies), round trips of 10 to 40 ms, one run each:

| `bandwidth_mbit_s` | all covered after | busiest relay sent, Mbit/s | most queued at all relays | dropped |
|---|---|---|---|---|
| 500 | 21 s | 413 | 63 MB | 0 |
| 50 | 245 s | 50 | 57 MB | 0 |

The second row models 2 billion identifiers under the default, which were not run. It overstates the deltas' share threefold, and
does not show a limit from the window or from building. A relay whose queries leave it only the floor would take 2.5 times as long.

## Idle work

40 members of 3 nodes, 20 million identifiers, no injected delays, three alternating runs of 12 s. Shards of the rotation fell into two of the new runs.

| | 0.3.0 | now |
|---|---|---|
| aggregators send, Mbit/s | 62, 63, 64 | 22, 25, 30 |
| members send to aggregators, Mbit/s | 15, 15, 15 | 9, 10, 11 |
| relays' socket writes a second | 1,433, 1,435, 1,539 | 816, 852, 839 |
| members' standby threads: wake-ups a second | 1,740, 1,783, 1,899 | 1,128, 1,133, 1,251 |
| their cores | 0.21, 0.23, 0.19 | 0.17, 0.16, 0.16 |
| relays' standby threads: wake-ups a second | 494, 617, 856 | 323, 325, 477 |
| their cores | 0.13, 0.14, 0.12 | 0.10, 0.10, 0.09 |
| all processes, cores | 0.76, 0.91, 0.68 | 0.71, 0.63, 0.62 |

| change | its own gain |
|---|---|
| one node of a holder gets the data | the aggregators' row |
| inventories list changes | the members' row |
| versions wait for the inventory, and a sibling's inventory follows the batch | the members' wake-ups; passing each version at once would save none |
| an idle relay sleeps 16 ms instead of 8 | 568 and 645 wake-ups before it; 0.11 and 0.13 cores, in runs that did not alternate |
| the query path gets new holdings once a second | none that the noise showed |

A batch leaves a version on one node of each holder for up to a second, so an owner with fewer than three holders of a kind gets none.
A node dials a sibling only once a relay has announced it, because a node of 0.3.0 would count the attempt as a rejected peer. Upgrading
35 nodes in random order, in three steps, kept every member at 4+4, and no connection was rejected.

The profiles are flat; the largest entry is the context switch, at 11%. What remains is 0.15 cores in the stores and 0.23 on the query
links. A follower's store thread wakes 12 times a second: half for frames, which the 300 ms heartbeat and the lease need, and half
for timers, most of which Tokio's timer wheel fires twice. Not tried: a slower heartbeat, which would delay elections.

## A holder's memory

| option | result |
|---|---|
| fallible allocation | rejected: a control group kills the process instead of failing the call |
| a configured limit alone | rejected: no default suits both a laptop and a holder of 2.8 GB |
| what it holds, plus what is free, less a reserve; measured every 5 s and every 16 MiB | chosen |

A node declines by leaving the owner out of its inventory, which a relay of 0.3.0 also accepts. Under the limit at which 0.3.0 aborted,
the node kept running, and declined two tables. Under `ulimit -d` of 450 MiB it declined one that 0.3.0 had room for, because it counts
the allocator's free address space as used. Control groups are tested only with copies of their files.
