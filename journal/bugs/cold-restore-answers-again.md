# A restore of all volumes gave a second answer if the members had not rebooted

**Found by** the independent tester of the core, a model, in 3 of 3 runs. It was known for a member with one node.

**Symptom.** All nodes stop, their volumes are copied, and they answer queries. Then all return to the copies. The aggregators reboot, and the members start first, on machines that have not. IDs that were `suspicious` got a final `clear`.

**Cause.** [A final record counted as possibly old](snapshot-of-everything-answers-again.md) only after a reboot. Three equally old records confirmed each other. A record that marks the aggregators as idle was trusted in the same way.

**Fix.** A process that has not heard a majority of the earlier runs trusts no record of them across a restart without markers.

The first version applied that only to a committee that the node had seen in use. Its independent tester, a model, then got a second answer from copies that preceded the first query, in 3 of 3 runs.
The rule now applies to an unused committee too, and `record_from_before_the_first_query_reopens_no_id` shows it. That tester also found that a clean stop now suffices for [a refusal after wrong clocks](clocks-ahead-at-boot-refuse-later.md#what-remains).

A hash of the record in `runtime_dir` would avoid the cost below. It was not built: it adds a file to every save, and its absence would have to be saved in the record too.

**Cost.** If a member's node is stopped while most aggregators reboot, its unanswered IDs from before their restart get 410, and it refuses new ones for 1 s. That already held after a crash or a reboot of that node.

**Tests.** `record_from_a_snapshot_makes_the_ids_until_the_restart_suspect` and `idle_marks_in_a_record_from_a_snapshot_reopen_no_id`. Both failed without the fix. The tester's script then got 410 in 3 of 3 runs.

Three tests had the inputs of this bug, and expected no suspect ID. Their restarted gateway now first hears two of the earlier runs, and their assertions are unchanged:
`restart_is_a_loss_exactly_if_most_disks_are_behind`, `checked_majority_serves_without_the_only_aggregator_that_has_the_newest_restart` and `crash_outdates_the_position_of_an_idle_aggregator_only_after_a_failed_save`.
