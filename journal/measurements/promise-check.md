# Checking the promises from outside

The benchmark's checker shares the scorers and the workload code with the nodes, so one misunderstanding could be in both.
`tools/promise_check` is a second client and checker, written from the documents. [Its page](../../docs/promise-check.md)
says how to run it.

## The promises

| promise | checked |
|---|---|
| P1: within 200 ms, a verdict over a stated count of at least k members, or a refusal without sums | yes |
| P2: a query ID is opened once; retries on any node get the same bytes; other identifiers get 409; a payment ID gives one query ID | yes |
| P3: no other organization holds a member's identifiers or score; logs hold no identifiers | identifiers on disks and in logs only |
| P4: an acknowledged report survives two lost disks, counts once, and shows within 5 s, also in a mate's outage | yes |
| A read or an export reflects every earlier acknowledgement, on any node | yes |
| A retraction is as durable, shows within 5 s, and outlives a late save; one report ID has one content | yes |
| P5: no linear combination of one member's sums isolates another member | over the sets of each run; the fresh lane is exempt |
| P6: kills, pauses, partitions and old or empty disks cost only time; nodes recover by themselves | yes |
| P7: clock skew and jumps cost only availability | on separate machines |
| An expired query ID is never opened again | in one run with 60 s of retention |
| With right clocks, a query ID can be retried for the whole retention period | for the length of a run |
| Takeovers, hedges and repeated accepts do not affect safety; a snapshot gives a complete replica | yes |
| A failed store leader, or one that is cut off in one direction, pauses writes for about 1 s and lookups not at all | measured, not judged |
| Wall clocks that are ahead neither hide nor purge a report while a machine of its member stays up; after a gap they purge none | yes; the gap in one run (finding 18) |
| A crash loses no row of a deferred write, and reads include such rows | with SIGKILL, not with power loss |
| Dropped work and the admission window cost only refusals | in one run on two cores |
| `confirm-time`; 503 for an unverified export; the one-hour limit on unconfirmed tokens; the clients' outlier avoidance; the limit on connections without a token | no |
| Report expiry, quotas, manifest changes, several committees, scoring services, overload | no; the end-to-end tests and the benchmark cover them |

## Design

The client must know who was counted, or it can only bound a sum. `GET /v1/decisions` says so, but then the system vouches
for itself. Levels stop at 4, so one identifier cannot give each member a bit. Three members with levels 1, 2 and 4 fit in
one, and three such probes cover eight members and leave five identifiers per query. About 88% of the checked sums then have
exactly one allowed value. The rest fall within the 5 s after a write, or may include a fresh lane.

Retries can hide a loss: a repeated save recreates a lost report, and a repeated query rewrites its decision. So only 30% of
the reports are saved again, and the final audit reads exports and decisions before it repeats any query.

The checker's tests are hand-built histories. As a control for the power-loss test, one run replaced `fsync` and
`fdatasync` with no-ops through `LD_PRELOAD`. One power loss then gave 109 changed answers and a store that did not recover.

### Review of the checker

Before the third round, a second reader compared the checker with the documents. These gaps would have hidden a violation:

| gap | now |
|---|---|
| Reads could be 5 s stale, although only verdicts may be. They also came up to 20 s after a write. | No staleness is allowed, and every acknowledged write is read at once on a random node. |
| The scan for leaks needed an identifier's whole prefix, which the store's LZ4 replaces with a back reference. In a trial, it missed one foreign identifier among 99 own ones. | Identifiers contain a random marker for each member, whose first occurrence stays literal. The trial finds it. |
| A missing log file passed the scan. | It is inconclusive. |
| 410 and 422 were allowed at any time, and so was a refused connection. | They need an old ID, wrong clocks or a stopped node. |
| An answer's `query_id` was not compared with the request's. | It is. |
| No run wrote enough to purge a Raft log, so none installed a snapshot. | `pad` saves 180 MiB of reports. |
| A retry after a closed connection waited up to 1 s, but accepts are repeated for only 120 ms. | It is sent at once. |

As a control, the sums of 200 random identifiers were altered in a recorded history. The checker found 200 of 200 lost reports,
199 of 200 doubled ones and 200 of 200 ignored retractions.

## The runs

On one machine: all ten scenarios, at 50 query cases/s and 15 report cases/s, beside unrelated builds and benchmarks.

On separate machines: 11 virtual machines of 4 cores. Five held one replica of each of 8 members, five held an aggregator
each, and one ran two clients, with together 240 query cases/s and 30 report cases/s for 400 s. Round trips were 12 ms.
That is a light load. `nilhaven bench` covers faults at peak.

| second | fault |
|---|---|
| 22, 36, 50 | power loss of two member machines, of two aggregators, of all ten |
| 76 | power loss of all; every group restarts with one old and one empty disk |
| 96, 116 | one-way partitions of two member machines and two aggregators, one in each direction |
| 136 | 3% loss, 5% reordering and 2% duplication |
| 157, 172, 184 | 20 IOPS on two member machines and two aggregators; 400 IOPS on all; power loss of all |
| 204, 218 | full disks on two machines of each group, then on three |
| 250, 260, 267 | clocks off by +2 h, -2 h and +20 s; all jump to +2 h; all jump to -2 h |
| 284, 298 | one member is killed; power loss of all during its outage |
| 326 | a member machine and an aggregator are destroyed and replaced |

### First round

| where | commit | final query IDs | repeated answers | reports | retractions | violations |
|---|---|---|---|---|---|---|
| one machine, 8 x 5 nodes | about 157b7db | 6,411 | 8,544 | 2,706 | 1,022 | 42 of finding 1; 8 late |
| one machine, 7 x 3 nodes, 3 aggregators, 60 s retention | about 870e70d | 6,552 | 3,506 | 2,928 | 1,179 | 41 of finding 1; 22 late |
| one machine, the three outage scenarios | 5ee4eb5 with fix 1 | 3,032 | 4,089 | 1,329 | 484 | 1 late |
| separate machines | 5ee4eb5 with fix 1 | 72,359 | 102,018 | 13,623 | 5,083 | 1 late |
| one machine, 8 x 3 nodes | 54e1043 | 6,304 | 8,527 | 2,484 | 985 | 0 |

The first two used release builds of a working tree near that commit, and the others development builds. No acknowledged
report was lost, and no final answer changed.

### Second round

Release builds, with the schedule and seeds of the first round.

| where | commit | final query IDs | repeated answers | reports | retractions | violations |
|---|---|---|---|---|---|---|
| one machine, 8 x 5 nodes | e145e8d | 6,414 | 8,556 | 2,635 | 988 | 0 |
| separate machines | e145e8d | 72,774 | 102,605 | 13,593 | 5,003 | 72 late |
| one machine, 8 x 5 nodes | 406b24d | 6,417 | 8,486 | 2,620 | 1,028 | 0 |
| separate machines, first 80 s | 406b24d | 14,853 | 20,947 | 2,742 | 1,033 | 0 |

No acknowledged report was lost, no final answer changed, no sum was wrong, and no scan found a leaked identifier. 406b24d changed
two defaults after the full run: every aggregator coordinates and sends shares. On separate machines it got only the first four
power losses of the schedule.

### Third and fourth rounds

Release builds and the reviewed checker. Two consortia ran at once, each once per commit. *Schedule A* is the one above, with the
same seeds and rates; the two disk caps ended at second 196. *Schedule B* aims at the failover and storage code. It had member
machines of 3 cores, aggregator machines of 2, round trips of 20 ms, and five clients with together 1,000 query cases/s and
125 report cases/s for 320 s. In both, a member machine runs eight nodes, and the clients' links pass through a user-space tunnel.

| second | fault of schedule B |
|---|---|
| 10 to 95 | two members save 180 MiB each, which purges their logs |
| 18, 38 | every second, one aggregator pauses for 20 to 500 ms; then two at once |
| 60, 92 | every 3 s, an aggregator is killed and restarted; then one node of every member |
| 126 | each member machine's nodes pause for 3 s in turn, which reaches every store leader |
| 159, 169 | two member machines cannot receive; two aggregators cannot send |
| 180, 208 | an old and an empty disk in every member, with a power loss during their catch-up; then power loss of two other machines |
| 234, 246 | an old and an empty aggregator disk, with a kill and a pause during recovery; then power loss of two other aggregators |
| 264, 280, 308 | 400 IOPS on all; power loss of all, twice |

| schedule | commit | responses to queries | final query IDs | repeated answers | reports | retractions | P2 to P7 | P1 |
|---|---|---|---|---|---|---|---|---|
| A | 15a7bdb | 203,648 | 71,622 | 100,759 | 13,405 | 5,003 | 0 | 0 |
| B | 15a7bdb | 744,852 | 228,520 | 321,532 | 45,359 | 16,587 | 0 | 778 late, 48 failed connections |
| A | 24dc440 | 205,303 | 72,131 | 101,840 | 13,334 | 4,960 | 0 | 3 late |
| B | 24dc440 | 734,116 | 234,478 | 331,591 | 45,413 | 16,518 | 0 | 1,035 late, 32 closed and 76 failed connections |

No scan found a leak, and no node exited by itself. Each run of B installed four snapshots. Nothing counts takeovers, repeated
accepts or memtable flushes, so those were provoked but not observed. The check excused 651, 3,429, 734 and 4,997 further
responses as `late_by_client_stall`. On one machine, only `pause_coordinators` (15a7bdb) and `install_snapshots` (24dc440) ran, without a violation.

Pausing one aggregator at a time cost 24 and 45 provisional refusals in about 24,000 requests, and two at a time 254 and 310.
While store leaders were killed or lost power, the slowest acknowledged save took 1.5 s. With pauses of 3 s it took 4.7 s, which
includes requests to the paused nodes, and 92 saves failed.

## Findings

### 1. A restart of the committee closed the fresh lane (P4; fixed in 3c4fdaf)

Aggregators knew an outage's start only in memory, and a restarted one learned it from its peers. When all restarted, the
outage began anew. The reports filed earlier in it vanished from verdicts until the mate returned. A rolling restart was fine.

| option | verdict |
|---|---|
| Treat an unknown start as infinitely old | Puts the member's whole history in the fresh lane, which exposes its mate (P5). |
| Aggregators write the start to disk | The downtime needs a wall clock (P7), and an old disk brings back an old outage. |
| Member nodes remember it in memory | Lost when they restart too, as in a general power loss. |
| The member records it in its replicated store, in store time | Chosen. It needs no wall clock and is as durable as the reports. |

Each aggregator says whether it has seen all of the member's neighbours since it started. The record applies only while a
majority has not, so it changes nothing otherwise. It costs a few Raft entries per outage. After the fix, 264 of 264 sums that
needed the fresh lane had it.

One case remains, found by reading and not run: a mate whose nodes are connected but answer no batch counts as seen. A restart
of the whole committee during such an outage still restarts the window, and the reports are delayed until the mate answers.

### 2. A store leader that only sends keeps its followers (availability; addressed in fe42c9f)

With an injected inbound partition of every store leader, all queries got final refusals for about 5 s. The leader's messages
suppress elections until its links time out after 7 s, while the followers' leases end after 3 s. On a real network the one-way
partitions caused no such refusal, presumably because TCP stops sending without acknowledgements. Since fe42c9f, such a leader falls
silent for long enough to be replaced. This check has not repeated the injected partition.

### 3. Two slow aggregator disks timed out half of all queries (availability; fixed in 54e1043)

Only four of five acceptors send shares, chosen by round trip and queueing time. A slow disk shows in neither, and its node is
not suspected. With two slow disks, 40 to 60% of new queries timed out although a healthy majority existed. Acceptors now report
their sync time, and gateways rank by it. One client's provisional refusals in 15 s of that fault fell from 1,549 to 9,
and were 71 in the second round. Since 406b24d all acceptors send shares by default, so the ranking matters only where
`spare_share_senders` is lowered.

### 4. Some answers are a few milliseconds late (P1; not fixed)

A gateway gives up at 191 ms, which leaves 9 ms for scheduling and the response. On the shared machine, at load averages of 20
to 55, up to 22 answers per run were late; the worst example printed took 242 ms. On separate machines one refusal took 201 ms
in the first round. In the second, 72 answers took 200 to 227 ms, and 64 of them were provisional refusals. All but one came from a
single machine, within 2 s of the start of a partition or 5 s of the start of packet loss. The cause was not established.
The tool cannot tell a node's delay from the network's, and counts both.

The later rounds added three controls: a UDP echo from the client to each member machine every 5 ms, a real-time thread on each
machine that logs its timer delays, and each node's own `query_duration_seconds`. Under schedule A the 72 did not return: 0 and
3 answers were late. The three were refusals of 200 to 205 ms. Each coincided with an echo of 6 to 9 ms, and no node counted a
late answer, so the time was lost between the client and the node. That probably explains the 72 too, but their history is gone.
The margin is thin by design: typical refusals reach the client after 195 to 198 ms. A distant client needs `deadline_ms`.

### 5. A node is late while it works off a backlog, or while its machine is short of CPU (P1; not fixed)

| late answers under schedule B | 15a7bdb | 24dc440 |
|---|---|---|
| sent within 2 s after the node resumed from a pause of 3 s | 649, up to 1,263 ms | 427, up to 1,523 ms |
| others | 129, up to 267 ms | 608 |
| others with an echo or timer delay as long as the excess | 107 | about 473 |

The first row is real: the nodes' own histograms show it. Eight nodes resumed together on 3 cores. Their main threads used about
2 core-seconds in the next two seconds, against 0.2 to 0.3 per second otherwise, and the machine had little idle time.
They presumably work through the connections, requests and batches that queued in their sockets; no profile was taken.
Reading each request's arrival time from its socket, and dropping expired work first, is the untried fix.

Most others coincide with a delayed echo. The tunnel shares the machine's cores, so that shows a busy machine or a slow link.
The rise between the commits is unexplained. One machine gave half of the fourth round's late answers, and logged 1,375 timer
delays against 117 before, which points to its host. One run each cannot rule out the code.

The fourth round's connection findings come from the test. In 74, the client's event loop was stalled for the whole connect
timeout, 71 of them when its traffic ended. The 32 closed connections and the other 2 are two planned kills, which their
machine's clock dated 51 ms late, against a tolerance of 50. The third round's 48 were not analysed.

### 6. Aggregators recover slowly under load (availability; not fixed)

Under schedule B, a lone restart took 3 to 7 s until the acceptor voted, and a restart of all 7 to 9 s at 400 IOPS. A kill every 3 s
therefore left no majority voting for about half of that phase. Of four recoveries from an old or empty disk, one finished within 12 s,
for under 4 minutes of decisions. The power loss of two others then refused nearly every query for 20 s. No answer was wrong.
Operators must wait for `/readyz` between restarts. Recovery of a full retention period at the peak rate was not measured here.

## Release 0.3.0

Everything above describes 0.2.0. The checker now makes no exception for a fresh lane: a sum holds exactly the counted members'
reports, live or covered. It also checks `members_counted`, `complete`, erasure from files, and consistency. Every member flags a probe,
so consistency means that no verdict is incomplete while one member at a time stalls or stops, or single links fail.

All runs were on one 32-core machine, with release builds without LTO. *Delayed* means round trips of 10 to 40 ms.

| commit | members × nodes | scenarios | load average | sums | reports | P2 to P6 | late | changed verdicts |
|---|---|---|---|---|---|---|---|---|
| 462a7ed | 8 × 5 | the first 18 | 84 to 204 | 117,493 | 6,437 | 0 | 1, at 201 ms | 0 of 2,924 |
| 462a7ed | 10 × 3, delayed | consistency, stale tables, import | 90 to 116 | 52,889 | 2,630 | 0 | 0 | 16 of 4,349 |
| 76b6f03 | 10 × 5, delayed | consistency, majority restarts | 81 to 150 | 39,227 | 2,329 | 0 | 0 | 7 of 2,879 |
| 9c2247b | 6 × 5 | majority restarts | 26 to 43 | 17,453 | 1,578 | 0 | 0 | not run |
| 9c2247b | 5 × 3, 3 aggregators | majority restarts, stale tables | 28 to 43 | 18,297 | 1,607 | 0 | 0 | not run |
| 9c2247b | 10 × 3, delayed | as in the second row | 14 to 26 | 51,778 | 2,676 | 0 | 0 | 1 of 4,268 |
| 7c3d5ed | 8 × 5 | all 22 | 3 to 8 | 133,810 | 7,058 | 0 | 0 | 0 of 2,909 |
| 7c3d5ed | 10 × 3, delayed | as in the second row | 5 to 7 | 52,540 | 2,537 | 0 | 0 | 1 of 4,437 |

In that order, 32, 91, 210, 3, 5, 0, 4 and 0 further responses were `late_by_client_stall`.

### 7. A node that has just started answers queries with 503 (P1; accepted)

It cannot check a token before it reaches its siblings. The first run counted 29 such responses as violations, and the last full
run had 37, all within about 2 s of a whole member's restart. The checker was changed to treat them like a refused connection, which
it already allowed for 5 s after a start. Later ones are violations. No scenario keeps a restarted node from its siblings for longer.

### 8. A query that reaches its cut-off gets a final, incomplete verdict (consistency; not fixed)

In the second and third runs, changed verdicts took 154 to 192 ms. Most came within 1.3 s of a link's failure or repair, from the gateways
that had lost it, and often lacked healthy members. Others coincided with process starts; in the one case examined, the client stalled too.
The second run's audit, a burst of 64 concurrent queries without any fault, got 108 incomplete verdicts. The first guess was that
slow syncs move the cut-off, but the opening time excludes them. The cause is unknown, and the three later bursts had none.
Both the code and the machine's load changed before the last runs, so those do not show that the code improved.

### 9. Two single verdicts lacked a coverable member (consistency; not fixed)

Both took about 103 ms, so no cut-off was involved, and no query near them was affected. That fits words that fail to decode: at
3.6 per million tokens, all runs together should have about 0.6. It was not confirmed.

### 10. A restart of the committee uncovers an absent member for about a second (availability)

The last run had 67 incomplete verdicts then, presumably because restarted relays count in no read for 1.5 s.

### The upgrade from 0.2.0

0.2.0 founded 6 members of 3 nodes and 3 aggregators with the ceremony, and got four built-in scorers, its example scoring service,
17,941 reports, 132 retractions and 126 final answers, 46 of them during outages. After the upgrade, every node had every report and
retraction, and every answer had its values. Of 79 identifiers, 74 kept their sums, two aliases merged, and three placeholders became
invalid. The result was the same with six SIGKILLs during the first start. 0.2.0's 16 Python tests passed with both releases' packages.

The changelog had omitted the new protocol version, standby answers, the removed `[tuning]` keys, the slower saves, and how a
declaration reaches nodes that 0.2.0 cannot pass it to.

## Release 0.4.0

Eight scenarios were added, and `--previous-binary` runs the others beside 0.3.0.

| question | options | choice |
|---|---|---|
| How does a node get a wrong clock? | `clock_offset_ms` needs a restart, and reaches only the product's own clock module. `date -s` needs a machine per node. | A preloaded `clock_gettime` that reads a mapped offset, so clocks jump in running processes and in every library. |
| Which query IDs do clients send meanwhile? | With right IDs only, a common error of 2 h rejects every query, and nothing is checked. | Half follow the error. That found finding 11. |
| How are outside faults dated? | A handwritten file of times, or a process on each host. | Gaps of 0.5 s in a heartbeat log. It was rehearsed with five loopback hosts, HTTPS and SIGKILL. |

As controls, the real 0.3.0 ran the new scenarios alone, with 6 members of 3 nodes:

| scenario | violations of 0.3.0 |
|---|---|
| `empty_member_disks` | 3,552 |
| `roll_back_member_disks` | 92 |
| `restart_with_wrong_clocks` | 121 |
| `skew_single_clocks`, first version | 0, so it tested nothing new |
| `skew_single_clocks`, with the committee stopped meanwhile | 37 live reports read as expired |

### Review of the allowance for 503

The allowance of finding 7 was wider than its reason. It counted from the end of any downtime, so a pause of 20 ms excused 503s and refused
connections for 5 s, and a late answer of any length. With 150 pauses in 30 s, it would have excused everything at the paused nodes.
Now only a start excuses a 503, and only until that process first answers a query. At a paused node the deadline starts when it
resumes. The 5 s remain, for the time to listen and for nodes of 0.3.0. Commit 6e65601 answered no query with 503 at all.

### Runs

Development builds of the hour before the release gave findings 11 to 14. The final runs, on 6e65601, are in
[the page](../../docs/promise-check.md). Their clusters had the seeds 1 to 4. The false takeovers are a small sample: 5 queries
in this release, and 3 at the upgraded aggregators of the mixed run. A development build had 25 at twice the rate. Without injected
round trips it had none, which the scenario reports as inconclusive.

### 11. A restart with clocks ahead deleted every retained answer (P2 under P7; fixed in 8efd834)

After a start, deletion resumed at the newest stored value less the retention period. One query ID from clocks that were 2 h ahead
made that value wrong, so after the correction 1,540 retries of minute-old IDs got 410. No ID was opened twice. Deletion now resumes at the watermark.

### 12. A restarted majority answered queries with 503 until its store had a leader (P1; fixed in ea1b078)

In `restart_stale_majorities` with five nodes, 893 queries got 503 more than 5 s after the start, because no sibling could confirm
the tokens. The allowance was not widened. Such a query now gets a provisional refusal. Nodes of 0.3.0 beside upgraded siblings still
return 503 there.

### 13. Refusals at the deadline leave about 5 ms (P1; not fixed)

A refusal reaches a loopback client after 194 to 196 ms, so a small scheduling delay makes it late. A node that resumes from a long pause
refuses its queued requests a full deadline later, so they arrive 200 to 208 ms after it resumed. Earlier rounds excused those. Four of
them had reached the client's timeout of 2 s by then. No verdict was late.

### 14. Failing links still give incomplete verdicts (consistency; not fixed)

As in finding 8, these queries reach their cut-off: the 11 in `partition_member_links` took 163 to 181 ms. Two in `kill_uplinks` coincided
with a stall of the client. Two in `stall_members`, and one of 4,135 during rolling upgrades, were not explained; the last was in flight when an
aggregator of 0.3.0 got SIGTERM. In development builds, a gateway or uplink node that paused during a query sometimes left its own member out.

### 15. Power loss on separate machines (no violation)

Commit 6e65601 ran on five 4-core machines without injected round trips. Power losses discarded unsynced writes: on two machines at 15, 60 and 85 s, and on
all five at 35, 105 and 142 s, the last with disks limited to 400 operations a second. After those at 60 and 105 s, one machine started from an old
disk and one from an empty disk. Four of 31,250 new verdicts were incomplete, and said so. The disk scan must follow the audit, whose compaction erases
retracted identifiers; an earlier scan reports them all.

### 16. Findings 13 and 14 again

**Late refusals.** A query without tokens cannot finish in its last 25 ms, and is now refused that much earlier. So are requests that a node reads within
25 ms after a step that was 25 ms late. A first version shortened the deadline after any step that was 4 ms late, and took the node's next timer from its outbox, which
is 0 while frames are ready. Every wake-up of an idle node then looked like a pause, and two silent coordinators cost 3.3 queries instead of under 2.
A submitted query is still refused at 196 ms, because its verdict may arrive until then.

Three clusters ran seven scenarios and two rolling upgrades from 0.3.0 at load averages of 110 to 165. They gave 635 provisional refusals, and no late response,
also after pauses of 8 s; three were late only by a stall of the client. One node took 5.9 s to start, before its first log line, and so refused 5 connections too
late. That was not explained. The upgrades had no incomplete verdict in 1,334, which is too few to show a change.

**Incomplete verdicts.** In `partition_member_links` their evaluation had taken 82 ms instead of 37. An aggregator that no longer heard a gateway still sent it
batches, so the link never counted as silent, and every request waited for a hedge until the status expired after 1.3 s. A server is now avoided once it leaves a hedged request unanswered. With
a first version of that, 11 of 2,503 verdicts were incomplete, against 10 of 1,282.

Eight of those were the first queries after a failure. A hedge costs 45 ms, and they close at their cut-off, 28 ms before the deadline and about 10 ms before their farthest members answer.
Three had a cover without a confirmation, and were presumably its holder's own queries. A gateway also keeps submitting to a coordinator that no longer hears it, unless that is one
of its OPRF servers; those queries get provisional refusals for up to 1.3 s. None of this is fixed.

## Commit e491180

Since 6e65601, the takeover's prepare, the links' poller, the queues' expiry, the store's write of large transactions, the observed time and admission had changed.
The 30 earlier scenarios ran once, unchanged, on clusters with the seeds 1 to 4, and 26 of them beside 0.3.0 with the seeds 1 to 3.
[The page](../../docs/promise-check.md) adds the two new scenarios to those figures. Nothing was repeated to get a better result.

| run | seed | takeovers | P2 to P7 | other violations |
|---|---|---|---|---|
| `provoke_false_takeovers` in the schedule; with mixed releases | 2 | 11; 5 | 0 | none |
| 400 cases/s: false takeovers twice, paused coordinators | 5 | 174 | 0 | none |
| the same once, with mixed releases and both halves of the upgrade | 10 | 119 | 0 | none; 9,189 verdicts of the upgrade were complete |
| 400 cases/s: killed and partitioned minorities, bad disks, interrupted recoveries | 11 | not counted | 0 | a refusal at 203 ms |
| 400 cases/s, 3 aggregators and 3 nodes per member: takeovers, kills, bad disks, the first import scenario | 12 | 88 | 0 | none |
| 500 cases/s, all nodes on two cores: takeovers, paused minorities, stopped members | 8 | 112 | 0 | 3,573 late, up to 1,468 ms; 382 of 7,369 verdicts incomplete |

The last run had 3,747 `overloaded` refusals, so admission was active. Its counters of dropped work were not read.

### Review of the checker's changes for 0.4.0

The changes are fcd2d14 and 786cf6e. The audit no longer judges a 410 or 422 itself, but `check_rejected_ids` does, with
2 s of tolerance instead of 1 s. These allowances are wider than their reasons, and were left unchanged:

| allowance | effect in the first 30 scenarios and the runs at higher rates |
|---|---|
| A connection that closes without a response is excused at a paused node, like a timeout. | none did |
| A failed connection is excused for 1 s after any downtime, also a pause of 10 ms over plain HTTP. | none failed after a pause |
| A query ID from a wrong clock may get 410 or 422 at any time, and its decision is not read back. | 658 of 27,653 final IDs in this release's schedule; their sums and repeated answers are checked |

### 17. Two changes had no scenario

**Imports.** `pad` saves large batches, but nothing reads them back. `kill_replicas_during_import` saves three concurrent batches on the same 1,000 subjects, so a
transaction can need the tallies of the previous one. Every node's export is checked for each report, and 25 subjects of each import are queried.
The first version killed when an import was acknowledged. That is long after the apply, and it interrupted 3 batches in one run and none in another (no violation in either).
Killing during staggered imports left 15 batches without a response, and 30 with mixed releases. No report was lost or doubled. Whether a kill fell between an apply and
its deferred write cannot be seen from outside, and no faulty build served as a control.

**Purges.** `skew_all_clocks` stays below the reports' expiry, and no scenario purged. As a control, bb5dcd5 fails `purge_with_wrong_clocks` with 4,192 violations,
including erased reports. e491180 has none.

### 18. After a gap, clocks that are ahead hide live reports (P4 under P7; not fixed)

A variant of `purge_with_wrong_clocks` changed `boot_id` in `clock.json` on all nodes of one member, and restarted them. Then 310 verdicts counted that member and
lacked its reports, and 53 reads gave `expired`. No purge erased anything, and the audit after the correction was right. The checker also reported P2 and P5, because it
infers the counted members from the hidden probes. [Agreed time](../design/agreed-time.md) chose this: an outage and a clock error of equal length look the same. P7 would hold
only if the member stayed out of verdicts until `confirm-time`, after every reboot of all its machines.

### 19. Findings 13 and 14 on e491180

No upgraded node was late after a pause, against 157 responses on 6e65601. Two refusals took 203 and 204 ms.

Nine of the 11 incomplete verdicts in `partition_member_links` came within 0.8 s of a failure, and took 168 to 183 ms, as before. The other two took 97 and 113 ms, 3.1 and 1.9 s after
a failure, so they reached no cut-off. In each decision one member neither answered nor was covered. That was not explained.

Three of the four in rolling upgrades were sent within 0.12 s of the stop of an aggregator of 0.3.0, and took 172 to 176 ms. The fourth was not examined.
