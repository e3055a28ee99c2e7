# A row that 0.4.0 had saved counted twice once it was corrected

**Found by** an independent tester of the fixes, a model.

**How it showed.** Release 0.4.0 saved a row with `9:30 +07:00 CH` and no `report_id`. A later import rejected it with only a syntax error, and the corrected row
became a second report. So did a row with a newly invalid identifier, or a newly detected shift.

**Cause.** A former ID was derived only for a row that is still valid.

**Fix.** Each rejected row without a `report_id` is read again with the times and identifiers that 0.4.0 accepted. If that succeeds, the cause names the former ID. The
advice to retract it is conditional: a correction that keeps the reading keeps the ID, and a retraction would then lose the case.

The ID is not looked up, so `--dry-run` and a `submit` token show it too. It is also named for some damaged rows that 0.4.0 rejected.

The advice for a Java-form address said to delete the row, so a later rebuild from that file lacked its other identifiers. It now says to move the address to its own row.

The tester of this fix, a model, found two regressions, both fixed. The advice exempted only the corrected row's ID, so following it for a commented-out duplicate erased the
valid row's report. And the longer cause made a corrected `<NA>` row count as damaged in the file of rejected rows.

A second tester, a model, lost cases under the next wording, which relied on the IDs of a dry run: retracting an ID that was never saved blocks its row, a dry run without the import's
options lists other IDs, and it omits those of 0.3.0. The advice now applies only after the corrected row has been saved as a new report, and never to a deleted row.
So a total or header that 0.4.0 saved stays until the user retracts it unprompted.

**Cost.** A rejected row is converted twice.

**Tests.** `the_rejection_of_a_row_that_release_0_4_saved_names_its_report`, whose fixture is the output of that release, and
`the_advice_for_a_java_address_keeps_the_other_identifiers_in_the_file`.
