# A backup from a rollback to 0.4.0 could not be restored

**Found by** the independent tester of the operator's tools, a model.

**Symptom.** After a rollback, a backup with a report of 22 UDIDs was refused as damaged, for its 66 identifiers.

**Cause.** Release 0.4.0 takes the [added forms](hexadecimal-device-spellings.md) of a device for reported identifiers.

**Fix.** `restore` drops the other forms from a report that exceeds the limit. The node adds them again.

**What stays open.** That release also gives 409 for an identical retry of such a report. The comparison is in the old executable, and keeping the forms outside the report would need a record format that it cannot read.
`known_issue_a_report_with_a_udid_can_be_repeated_after_a_rollback` shows it.

**Test.** `forms_that_release_0_4_0_exports_do_not_count_against_the_identifier_limit`.
