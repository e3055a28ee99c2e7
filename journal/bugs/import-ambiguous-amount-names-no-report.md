# The rejection of an ambiguous amount names no former report

This describes 0.5.0. [IDs from canonical content](../design/import-content-ids.md) followed.

**Found by** an independent tester of the fixes, a model.

**How it shows.** Release 0.4.0 saves a row with `"12,346",EUR` and no `report_id` as 12346 EUR. After the upgrade the row is rejected,
and its cause names no report to retract. Corrected to `12,35`, it becomes a second report.
Dry runs also name no ID for `1.250` JPY, a category label that differs in punctuation, and `expires_at` inside `identifiers`.

**Cause.** `derive_former_id` builds the former report with the current rules for amounts and categories, which reject the row.

**Why it is open.** No fix was attempted. It needs those rules of release 0.4.0 beside the current ones.

**Workaround.** Search for the report by an identifier, and retract it before importing a row with another amount.

**Test.** `known_issue_the_rejection_of_an_ambiguous_amount_names_no_report`.
