# A store group in virtual time

**Problem.** 194 tests of the store ran in real time, so a stalled test process could fail them, and no failure could be replayed. The only seeded test of recovery ran a model of Raft, without `openraft`, snapshots or any state.

| option | verdict |
|---|---|
| a store without I/O, around `openraft` | Not built. It is a rewrite of the crate, and `openraft` starts its own tasks anyway. |
| one paused runtime for each node, advanced in steps | Not built. It needs no change to `spawn`, but every node pays for every step, and a test could not simply await a store. |
| **one paused runtime, whose tasks belong to simulated processes** | Chosen. |

## How it works

All of it is under `cfg(test)`, so the product has no switch. That is why the group tests are now unit tests.

| part | in the simulation |
|---|---|
| tasks | The crate and `openraft` start them through `types/runtime`. A pause stops polling a process's tasks, and a kill drops them. |
| disk work | It runs on the simulation's thread, between two random delays, on real `fjall` databases in `/dev/shm`. |
| the receiver of a snapshot | It blocks on a channel, so it cannot run inline. Its thread runs only while its task is polled. |
| links | The real router, over ordered in-memory connections with the transport's idle timeout and redials. |
| randomness | The test executable defines `getrandom`. That seeds `rand`, `openraft`, `select!` and the hash maps of `std`. Passing a generator would reach only the first two. |
| aggregators | An implementation of `Host`: a witness, a fence, a clock with faults, and a publisher of empty shards. |

**The checker** uses that every object only moves to higher versions: a report's revision, a decision, a token, an audit entry. A response must show a version that was sent, and none below an earlier acknowledgement or read.
A lookup may lag by one lease. That needs no search over orders, and a failed write simply stays possible for ever. Every second, each replica's rows and index are compared with any other at the same log ID.

## Replay

Two runs of a seed are compared by a hash of the time and path of every frame, and the bytes of every request.

| change | seeds with equal runs |
|---|---|
| first version | 0 of 4 |
| no virtual time passes while a compaction waits for the index's thread | 2 of 4 |
| the bytes of responses are left out | 3 of 6 |
| the same for forwarded frames | 10 of 10 |

Only the first change was a divergence. The others were the bytes of an index file in a snapshot, which follow a hash table seeded from addresses. I had expected `fjall`'s threads to matter; they showed in no run.
Tokio mixes a counter of the OS process into its seeds, so each seed runs in a process of its own.

## Results

A seed covers about 70 s, and takes about 4 s of CPU time in the test profile, 40% of it in the kernel. The first version ran 520 seeds, and two failed:

- [A lost frame stopped a catch-up for 15 minutes](../bugs/lost-frame-stalls-transfer.md). It is fixed.
- [Two lost disks need an operator while the third node rejoins](../bugs/rejoining-node-holds-only-copies.md). It is open.

The second version adds a fault that loses the disks with the newest logs. It passed the 24 seeds of CI and 250 new ones. That is too few to exclude bugs as rare as those two.

## Mutations

Each was switched on in the product code, and the seeds ran from 1 until one failed.

| mutation | first failing seed | finding |
|---|---|---|
| a Raft ID is used again | 1 | an assertion of `openraft` |
| any majority starts a generation | 1 | the group lacks the witness |
| an audit entry has the replica's own time | 1 | unequal replicas |
| a read does not wait for the leader's commit index | 4 | the group lacks the witness |
| a lease lasts 6 s | 10 | wrong lookup |
| a retried audit entry is appended again, as in an [earlier bug](../bugs/audit-entries-lost-or-doubled.md) | 11 | double count |
| a write is acknowledged at its commit | 19, in the second version | lost write |
| a joining node keeps its applied state unchecked | 27, but none of 40 in the second version | the group lacks the witness |
| a purge ignores the revision, as in an [earlier bug](../bugs/purge-erases-renewed-report.md) | 37 | a retraction without a cause |
| the longest log founds a generation | none of 40, in either version | |
| a marker is not compared with the disk | none of 40 | |
| a purge ignores suspensions | none of 40 | |

In the first version, a group that lacks the witness can also be the open bug, so the rows with seeds 4 and 27 are weak evidence.
The last row needs an expired report that no purge has removed before its dispute, which the clients rarely produce. The mutations of prepared generations and voter sets were not run to an end.

## What it omits

- **`recovery/model` stays.** It runs 2,000 schedules in seconds, and catches mutations that survive here. It also has nodes that return to earlier machines.
- Power loss within a database, real threads racing with a rewrite, TLS, scoring services, restores and losses beyond the fault model. Their scripted tests remain, as does the random test in real time.
- It requires a recovery only after every fault has ended, so it cannot find a group that stays down while it has a working majority.
- A disk with write copies counts as bad; see the second bug.

## The scripted tests

161 tests moved to virtual time by a change of attribute, and all passed at once. `leader_with_a_slow_disk_stays_while_most_disks_are_slow` had failed in 9 of 12 runs with stalls of 1.3 s, and in 1 of 12 with its election timers off. It now runs with the timers on.
