# An independent test of lost logs, the checkers and the test runner

The tester, a model, had written none of this code. All runs were on a heavily loaded machine.

## Lost logs

[The design](../design/lost-decision-logs.md), on real processes unless a trace is named:

| case | result |
|---|---|
| Every node is killed under load, eight times, with two committees of five. In six rounds, two disks of each are old, overwritten in place or empty. Four rounds have a second kill about a second after the start. | Held: no loss, and the retry has its first answer. |
| An upgrade from a running 0.5.0 on the same boot, first without one aggregator and one member node | Held. |
| A reboot with a torn last record in every log | Held. |
| A founding, an added committee, a reboot with one empty disk, and then the loss of the new committee's disks | Held: only that loss caused refusals, and no final answer changed. |
| Every node is killed right after an answer, and the aggregators return on disks from just before it. | A second answer, at the first try. It is the second limit, but the README did not say that a crash forgets positions. |
| A gateway without its record retries every 10 ms during a recovery on old disks, while the other members' links have 20, 60 or 300 ms more delay. | No second answer in 3,100 retries. A trace that delays only the reports gives one. **Open** for delays over 2 s. |
| Two of three aggregators in turn recover from one corrupt record, and then every node reboots. | A false loss, where 0.5.0 serves at once. Fixed. |
| One aggregator sends a forged restart once (trace). | Earlier IDs stay expired after it has stopped. **Open.** |
| Two members report a loss of all times (trace). | Other members' queries are refused. **Open.** |

**Late reports.** A gateway without evidence cannot tell a loss from a founding, and cannot wait for members that may be down. In the trace, however, the members that had found the loss answered the batch.
A status now says whether every member, and every linked node, has named the run in a ping. After a restart, gateways count the run only then, or once it is 2 s old. A start with an absent member thus waits up to 2.5 s.
A node that connects later than that, or after all others have reported, looks like one that is down. With reports held for 5 s, the trace still gets `TooFewResponders` after a verdict.
To apply the timeout only once k members have reported would keep a founding with fewer members from becoming ready. That was not tried.

| rejected on paper | why |
|---|---|
| ask only responders whose ping names the coordinator's run | a surviving coordinator has no new run, and a refusal is a second answer too |
| wait only for runs that were restarts | survivors and runs that recovered from them form a quorum |
| wait for every new run | with a member down, a rolling restart would lose its quorum |

**Repaired damage.** A recovery copies the missing values, but the corrupt bytes stay until their segment expires. Without a marker, the log was `Altered` again at each start, and had no position.
Reporting the position anyway is unsafe: it does not count copies, or votes before the last watermark. Rewriting the segment needs free space.
The metadata write that ends a recovery now lists each damaged segment with the digest of its valid frames. It is synced after the copies, and further damage changes the digest.
**Open:** a power cut that keeps a later block of an unsynced write and loses an earlier one leaves damage that no recovery has seen. Frames do not record where a sync ended, so it looks like a corrupt synced record.

**Memory snapshots** were only read. A peer keeps one cookie for each node, so a restart between the snapshot and its resumption overwrites the proof. The README had promised an exit in that case too.

## The checkers

The old and new rule of the promise check were compared on all 157,456 histories of three acceptors, three ballots with one of two values each, and a vote, a copy or nothing in each cell.
The new rule flags all 13,818 in which majorities voted for two values, everything that the old one flags without copies, and 2,184 more. `bench` has the same rule, by its source.

[No strictness is lost](../design/copies-and-votes.md) **if all votes are collected**, as in a local `bench` run. Otherwise one history passes that failed before: a0 and a1 vote for A, a1 loses its disk and copies A, and a1 and a2 then vote for B.
It needs a vote that the promise check's last export missed, or a disk that is replaced during `bench collect`. If a client got A, both checkers still fail.
The listed lines equal those of a legal history in which a1 never voted for A, so only a complete collection can close this.

## The test runner and the upgrade tests

With stubs for `cargo`, `pytest`, the set-up and the lints, `.ci/run` started every suite, and failed for each of 17 steps that exited with 255 or was killed.

`tests/upgrade` had dropped checks that need no mixed releases: the retry, search and retraction of a device in a former form, and any new save. They are restored, and pass for all four releases.
Still missing are a manifest change after the upgrade, and two checks that need new recordings: `identifier_count`, and the retry of a query for a grouped IMEI.
The first two were added later; `identifier_count` is computed from the recorded export. Only `crates/http/tests/server/normalization.rs` tests retries under former rules.

## The libraries and `status`

A reading of [the six fixes](../bugs/library-mismatches.md) found no bug. In openraft 0.10.2 only the state machine calls `entries_stream`, so no unloaded entry is replicated, and a purge waits for its snapshot, so none is purged before it is read again.

`nilhaven status` named a second process of a member node on that node, its leader and the aggregators, and no longer did 16 s after its end. It named nodes of 0.5.0 on their peers.
