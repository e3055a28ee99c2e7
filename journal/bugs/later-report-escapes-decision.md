# A decision missed later reports, and those beyond 1,000

**Found** by the independent tester of the store's leads, a model: a report that was saved during the review still flagged after `suspend`, and nothing named it.

**Cause.** The dispute's list of reports was fixed at its arrival.

**Fix.** Every write keeps the links of a disputed token. A decision applies to all of them, in steps of 1,000, and `later_report_ids` names the reports that follow it.

**Cost.** `retract` now also erases expired reports on the identifier, and those saved during the review. They are listed.

**Test.** `decision_applies_to_reports_before_it_and_names_those_after_it` and `decision_on_many_reports_takes_several_steps`.
