# A sibling answered again while the node that knew was silent

**Found by** the independent tester of the last history check, a model, in 3 of 3 runs of each form.

**Symptom.** A node gets a verdict, and all aggregators return without markers, on disks from under about 0.5 s before it. That node stays connected to its siblings, but is paused or reaches no aggregator.
A retry at a sibling gets another answer. If the node is killed instead, the retry gets 410.

**Cause.** Positions counted as outdated only once a sibling's link had ended. A connected sibling was assumed to check the restart itself, and nothing waited for that.

**Fix.** After a restart without markers, a node refuses the IDs that its siblings may have used until each has said that it has checked that restart, and then adopts their suspect IDs.
If one is disconnected, or silent for 5 s, those IDs become suspect. The same wait ends two more second answers of the [limits](../design/lost-decision-logs.md#limits):

| case | before | now |
|---|---|---|
| The node that knows is down, and its sibling had been down or cut off for over 30 s. | The range ended 30 s after the sibling's last contact. | It ends with the restart. A process that has heard the earlier runs measures that on its monotonic clock. Any other takes the wall clock, and lowers the end if that steps back, so clocks that boot far ahead stop nothing. |
| The member has lost its records, and the aggregators' disks are old. | A node without a record accepted every restart. | It needs a sibling that has finished the wait. Disks without any vote still count as a founding. |

**Rejected.** Without the marks at the end of a sibling's link, the wait alone would be simpler. But a sibling that returns on an old disk would then clear IDs that only its predecessor knew of.
Lifting a suspicion when the sibling returns would turn a 410 into a verdict.

**Cost.** Nothing on a query's path, and nothing after a restart with markers. After one without, earlier IDs and those of the next second get provisional refusals until the last sibling has seen it.
If one takes over 5 s, earlier IDs without an answer get 410.

**On real processes,** with the answering node paused, the earlier code opened the ID again in 1 of 3 runs. In the other two, a status had shown the vote, and so the loss.
The fix opened it in 0 of 8. In the 7 of them without a shown loss, the retry got 410 after about 3 s, when the paused node's link ended, and a new ID got its verdict.

**Tests.** `sibling_gives_no_second_answer_while_the_node_that_knows_is_paused_or_cut_off`, `old_disks_reopen_no_id_if_every_member_has_lost_its_record` and
`power_failure_of_the_aggregators_makes_no_id_suspect_that_every_sibling_has_checked` in the simulator; `node_that_was_down_suspects_the_ids_of_an_absent_sibling_until_the_restart` and its neighbours.
