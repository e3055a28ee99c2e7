# A restore erased a live report by repeating `retract`

**Found** by the independent tester of the operator's tools, a model: a report that the decision had spared named the identifier again, and every restore erased it.

**Cause.** The backup had the decision, and the restore applied it to the present reports.

**Fix.** A link records which dispute has retracted its report, and a backup has those IDs. A restore retracts only them. A backup of 0.6.0 lacks that list, so its restore retracts nothing.

**Cost.** If 0.6.0 decided `retract` while its backup was running, that backup may have the reports. They then count, and are listed in `later_report_ids`.

**Test.** `restore_spares_a_report_that_names_the_token_again_after_a_retraction` and `migration_repeats_no_retraction`.
