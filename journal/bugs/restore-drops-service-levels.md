# Restored reports counted before the scoring service had scored them

**Found by** an independent tester of the clients, a model.

**How it showed.** After a restore on old disks, complete verdicts fell from level 4 to 1 until the service had caught up.

**Cause.** A backup has no levels, a store that was behind never called the service, and the new history counted at once.

**Fix.** Such a store calls the service. The acceptance requests a sweep and fails until that has ended, so the holders answer meanwhile.
`restore` repeats it while the sweep advances. Waiting for an unscored count of 0 would never end if the service refuses an identifier.
Marking the store as unscored instead would leave the member out of verdicts, and nodes of 0.4.0 would apply that entry differently.

**Cost.** The end of a restore takes one sweep and needs a working service. The member saves no ordinary report until then.

**Test.** `loss_is_accepted_only_once_the_scoring_service_has_scored_the_restored_reports`.

**Second pass.** The independent tester of this fix, a model, found two faults. A restore after a refused `accept-loss` reused that attempt's sweep, so its reports
counted at their provisional level; a higher number of live reports now requests a new sweep, which the test above covers. And one refused identifier
made a restore fail after 120 s although the sweep advanced; only the sweep's progress counts now
(`a_refused_identifier_does_not_end_the_wait_for_an_advancing_sweep`).

**Third pass.** Independent testers of the clients and of the operator's tools, models, found three more ways to a provisional level in a complete verdict.

| case | fix | cost |
|---|---|---|
| The service failed for some identifiers, and the sweep passed them. | A store that is behind passes only `INVALID_ARGUMENT`. | An identifier on which the service always fails otherwise blocks the restore. The status names its report. |
| The service reads each report from the node, which refused while it was behind. | Once a sweep is requested, the read of one live report works. Another sweep follows the new history, for a service that exports or searches. | Such a read can show a report that the lost history had retracted, as the new history will. |
| A restore retracted as many reports as it added, and reused an earlier sweep. | The sweep must follow the last entry that created or retracted a report. | none |

The tests are `restore_passes_only_identifiers_that_the_service_calls_invalid` and `restored_reports_are_readable_for_the_service_and_each_restore_needs_a_new_sweep`.

**Fourth pass.** A service that polls the export learns the reports only after the new history has started, and so after the sweep that follows it.
Sweeps now repeat at doubling delays from that start (`sweeps_follow_a_new_history_but_not_another_epoch`). Until its first poll, such a service's fallback level counts, as it does for a new report.

**What stays open.** A service that always fails on one identifier blocks the restore. The node cannot tell that from a failure that will end, and a backup has no levels.
Passing the identifier was the behaviour before the third pass, and passing it after a timeout gives the same wrong answer later: a provisional level replaces the holders' right one in
complete verdicts. The wait ends as soon as the service returns a level or `INVALID_ARGUMENT`. The test is `known_issue_a_service_that_always_fails_on_one_identifier_blocks_a_restore`.

**Attempt.** With a prototype that passed the identifier, that test's restore ended, and the identifier had level 1 where the others had 4. It was dropped. A restore that ends must do one of these:

| for that identifier | effect |
|---|---|
| count a provisional level | a wrong complete verdict, as measured |
| decline only the batches that name it | The querier learns that the omitted cohort has reported it. |
| decline every batch until it is scored | Saves work again, but verdicts omit the member and its cohort mate, where the holders covered it. |
| take the level from the holders | They have no request for that, and a report that they lack has no level there. |
