# A store that failed while it started a generation needed every node

**Found by** the store's model, when [attestation](../design/attestation.md) was designed.

**How it showed.** The coordinator or the founder failed after the nodes had prepared a generation, and before the founder had admitted them. An attested majority with intact disks then waited for the missing node.

**Cause.** A generation began with its founder as the only voter. The missing node could therefore be a quorum by itself, and nothing on the other disks ruled that out.

**Attempts that failed.** In the model, an attested majority always recovered, and a lease needed a majority of the whole group instead. An intact disk then diverged, because a lone founder still commits entries.
Later the coordinator withdrew a preparation that had failed, which covered neither its own failure nor the founder's. The fix deletes that step.

**Fix.**

| change | why |
|---|---|
| The first voters are the founder and each node whose last entry is in the founder's log. | Such a node loses no entry and needs no snapshot, so the checks of an admission are not needed. Any other node joins as before. |
| Each node syncs those voters with the generation, and keeps them until its log has an entry of that generation or a later one. | An attested majority examines them like the voters of its highest log: its markers must list their runs, and the missing nodes must be no quorum of them. |
| A new step, *reserve*, syncs only the number on every node before any node prepares it. | Two nodes of three could not tell whether the third knew of generation 512. If it does, their next one must be higher, and [otherwise lower](../design/attestation.md#the-store-needs-more-than-a-majority). Now it does if either has prepared 512, and otherwise nobody has founded it. |

Making every participant a first voter was rejected: a group with two empty disks would answer nothing until a snapshot had arrived, and the model's `FoundWithAnyLog` shows a diverged state being served.

**My first version was unsafe.** It let a marker count for a node that was only a first voter, which a node on an earlier machine can be without catching up. The model found a diverged intact disk in its 50,710th schedule.
The node must also be a voter in the highest log, as `prepared_generation_does_not_attest_a_node_that_the_highest_log_lacks` shows.

**Tests.** `majority_recovers_without_the_founder_of_a_prepared_generation` runs real nodes. `attested_majority_recovers_after_a_generation_was_only_prepared` was the expected failure.
The model now purges founders' logs and crashes nodes between the steps, and requires recoveries that follow an interrupted generation. It found no violation in 200,000 schedules of each mode, and detects the removal of each new rule
but the reservation, whose counterexample needs many particular faults in a row. `reserved_generation_keeps_the_next_one_above_those_of_a_majority` has that case.

**Cost.** One more sync and round trip in a group recovery, and an election among the first voters. It saves their admissions, which took three commits each. The log has a new row, and the messages changed.

## What remains

The majority still waits for missing nodes that were most of the first voters. That takes a fault of the other logs as well: they were empty, diverged, or further behind than the founder's log reaches, or they ended with entries that the founder lacks.
Those voters may have led by themselves, so no rule can skip them. The same holds for a generation that release 0.6.0 prepared, and after 16 interrupted generations in a row.
`attested_majority_waits_for_a_node_that_may_lead_alone` shows it. The wait ends when such a node returns, or when an empty node starts with its number.

`known_issue_attested_majority_of_mostly_lagging_nodes_recovers_without_the_founder` is expected to fail. It has the likeliest case: two of five nodes lag beyond the founder's log, and two of the other three fail during the start.
Only more first voters could end that wait. Two kinds were considered, and neither was built:

| further first voters | why not |
|---|---|
| nodes that need a snapshot | They raise the quorum from two to three and cannot help to form it. One failure during their transfer, which takes minutes, would then stop the store, where now it takes two within the start. |
| nodes whose last entries the founder lacks | Raft would delete those entries before the history check has compared them with the witness, so a group that is behind could overwrite the only copy of an acknowledged write. |
