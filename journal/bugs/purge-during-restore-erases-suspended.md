# A purge during a restore erased suspended reports

**Found** by the independent tester of the operator's tools, a model: a scheduled purge ran while a backup was restored at a current store.

**Cause.** A suspended report was restored as an expired one, and its dispute only after all reports.

**Fix.** A suspended report is not expired. A suspension can also be restored before its report, so `restore` sends the disputes first too, which protects the reports in a backup of 0.6.0.

**Test.** `purge_spares_a_suspended_report_until_its_restore_ends`.
