# Ordinary faults counted as a loss of most disks

**Found by** the independent testers of queries, of the queries' leads and of lost logs, all models.

**Symptom.** All members were refused for a minute, and every earlier query ID got 410.

| trigger | cause | fix | test |
|---|---|---|---|
| Volumes return to a former host. | The old marker's summary was compared with a log that had expired segments since. | Another binding reduces the summary to [lower bounds](old-copy-can-be-attested.md). | `log_that_has_expired_segments_on_another_host_is_not_altered_on_its_first` |
| One disk fails 64 recoveries. | Its attempts displaced the last complete restart. | A full history drops incomplete ones first. | `recovery_that_keeps_failing_displaces_no_complete_restart` |
| Nodes miss 13 restarts. | The history had dropped their last one. | That restricts only their own IDs, to existing values. | `nodes_that_have_missed_more_restarts_than_a_history_holds_find_no_loss` |
| Nodes return after a loss, or with the record of an earlier founding. | They dated it by the newest run. | Restarts have ages, and a node adopts the result of a sibling that has served since. | `node_that_returns_after_a_loss_and_a_later_restart_expires_no_later_id`, `record_of_an_earlier_founding_suspects_no_id_that_a_sibling_has_served_since` |
| A power cut reorders an unsynced write. | A damaged log had no position. | It has the position before the damage. | `damaged_log_without_a_marker_has_the_position_before_its_damage`, `reordered_write_counts_as_loss.py` |

An alarm that remains [keeps the answers that a quorum holds, and refuses for seconds](../design/lost-decision-logs.md#lookups-instead-of-expiry) if all nodes of the member have run for a minute:
`loss_keeps_the_answers_that_a_quorum_still_holds_and_refuses_new_ids_for_seconds`. `/readyz/queries` had given 200 during the refusals, and now checks them.

**Cost.** Query protocol 6, and version 3 of `openings.json`. A starting node that finds a loss waits up to 2 s for its siblings.
If a returning node's sibling has served without finding the loss, the node protects only its own IDs; the sibling would already have answered its own again.
