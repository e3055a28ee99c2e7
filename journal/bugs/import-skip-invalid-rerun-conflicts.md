# A rerun with `--skip-invalid` conflicts with a saved placeholder

This describes 0.5.0. [IDs from canonical content](../design/import-content-ids.md) followed.

**Found by** an independent tester of the fixes, a model.

**How it shows.** Release 0.4.0 imports the email and device `payee@example.com,pending`. After the upgrade, a rerun with `--skip-invalid` exits with 1:
"a report with this ID and other content is already saved". The cause gives no advice to retract. The saved report stays, and counts once.

**Cause.** `pending` is now invalid. The derived ID still includes it, while the content omits it.
Dry runs show the same for `Acc-12345678` and a rounded device.

**Why it is open.** No fix was attempted. Omitting the value from the ID too would make the row count twice.

**Workaround.** Remove the row from the file to keep the saved report.

**Test.** `known_issue_a_rerun_with_skip_invalid_conflicts_with_a_saved_placeholder`.
