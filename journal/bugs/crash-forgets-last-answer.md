# A crash of all nodes forgot the last answers

**Found by** the independent tester of lost logs, and confirmed by the independent tester of the queries' leads. Both are models.

**Symptom.** All processes were killed right after a `clear` verdict, and the aggregators started on disks from under a second earlier. The retry got `suspicious`.

**Cause.** A gateway saves the logs' positions every 2 s, and responds before that. It compared the restart with the saved ones.

**Fix.** The record says whether its process stopped cleanly. After a crash, a restart without a quorum of intact markers makes the IDs that the node may have used suspect: they get an existing value or 410.
A saved lead bounds how far those IDs were ahead of the clock. [The design](../design/lost-decision-logs.md#lookups-instead-of-expiry) has the rejected options.

**Cost.** After a power cut of a member node and of most aggregators, that member's earlier IDs without an answer get 410, and new ones are refused until 1 s after the node's start. No fix avoids the former without a sync before
each response: the node has the same disk whether or not it answered the ID just before the cut. An ID over 500 ms ahead of the clock waits once for a save. An idle node saves every 10 s.

**Tests.** `crash_of_every_node_right_after_an_answer_gives_no_second_one_from_slightly_old_disks`, `id_beyond_the_lead_waits_for_a_save_and_is_suspect_after_a_crash`.

## What the first fix left

The independent tester of the answers, a model, found these on real processes.

| symptom | cause | fix | test |
|---|---|---|---|
| A sibling gave the second answer while the crashed node was down. | Only a node's own crash made its positions outdated, and only its own record bounded the IDs. | A disconnected sibling does so too. Siblings announce a raised lead, and save each other's. | `restart_without_markers_makes_the_ids_of_a_disconnected_sibling_suspect`, `lead_of_a_sibling_outlives_a_crash_and_expires_while_it_is_connected` |
| A node whose volume had been full for 31 s, or since a clean stop, gave it. | The next process assumed a stop within 30 s of the last save, and trusted a final record. Nothing enforced either. | A new ID needs a saved record of the last 30 s from a running process, or the empty file `openings.unsaved`. That file lifts the bounds on time and lead. | `id_waits_for_a_save_after_a_start_and_once_the_saved_record_is_too_old`, `unbounded_record_admits_every_id_and_makes_it_suspect_after_a_crash` |
| A ready node with a full volume refused every ID that was 1 s ahead. | The ID waited for a save that never came. | The same file. If that fails too, a sibling takes the query after 0.5 s, or the node is not ready for queries. | the same, and `failed_save_leaves_the_unsaved_file_until_a_record_covers_all_ids` |

A record that is overwritten in place was rejected: it still needs new blocks on a copy-on-write volume, and a format that survives a torn write.

**Cost.** Undecided IDs also get 410 if a sibling is merely down or late when most aggregators reboot. After a full volume, that reboot costs 61 s of refusals. A node whose volume stalls for 20 s serves no new ID itself.

The 61 s are an open bug. Its expected failure is `known_issue_a_power_failure_after_a_failed_save_of_the_record_refuses_new_ids` in the simulator, and
`new_id_gets_a_verdict_5_s_after_a_power_failure_of_every_node` is the same trace without the failed save.
