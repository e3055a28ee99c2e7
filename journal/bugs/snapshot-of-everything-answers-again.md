# A query ID got a second answer after every machine returned to one snapshot

**Found by** the independent tester of lost logs, a model, in 2 of 2 runs with one node for each member, and in 2 of 2 with three if the aggregators started first.

**Symptom.** All machines return to a snapshot from 40 s before an answer, with right clocks. The retry gets `clear` instead of `known_fraud`. With a snapshot from 5 s before, it gets 410.

**Cause.** A node took its record as current, and so suspected its own IDs only until 30 s after the last save. The range up to the restart applied only if a sibling failed to confirm it.
A single node has no sibling, and siblings with equally old records confirm each other.

**Fix.** A process that has not heard the earlier runs, and whose predecessor has crashed or whose machine has rebooted, suspects every ID until a restart without markers, whatever its siblings confirm.
The reboot covers a snapshot of a stopped node, whose record is final. The wall clock dates that range, and a step back lowers its end.

**Cost.** After a power cut or a reboot of everything, an unanswered ID from the outage gets 410, also at a member with one node. Those histories have the same inputs as the restored snapshot.

**What remains.** Clocks that return to the snapshot's time too. A restore without a reboot was [fixed later](cold-restore-answers-again.md).

**Test.** `record_from_a_snapshot_makes_the_ids_until_the_restart_suspect`.
