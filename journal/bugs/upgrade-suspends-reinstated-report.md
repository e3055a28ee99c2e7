# The upgrade suspended a reinstated report again

**Found** by the independent tester of the operator's tools, a model. Under release 0.6.0, a new `expires_at` had ended a suspension, as its manual said. After the upgrade, the verdict changed from `suspicious` to `clear`.

**Cause.** The migration suspended every report that the dispute listed.

**Fix.** It spares a report that is live, has a later revision and another expiry than the suspension, and has not got that from the migration of another dispute.
The rule reads only replicated rows. It also applies whenever the store already has the decision, because several nodes can propose the migration, and a repeated entry is a restore of the same row.

**What stays open.** The restore of that release's backup into a store without the decision still suspends the report, and one onto old disks from before the amendment leaves it suspended. The suspension must precede the report, and a store that has lost the decision
can have later revisions that never saw it. Ending the suspension on such evidence would flag a customer whose dispute is pending. `uphold` ends it.

**Cost.** One read for each listed report, once. An amendment that had ended a suspension by accident is not undone either; the dispute lists the report as not suspended.

**Tests.** `migration_keeps_the_flags_of_a_report_whose_suspension_an_amendment_has_ended`. The expected failure is `known_issue_restored_backup_suspends_a_reinstated_report`.

The same tester found that the 403 of an unapproved `restore` offered an approval of `export`, which suffices only for its first request. The message now says which command needs which.
