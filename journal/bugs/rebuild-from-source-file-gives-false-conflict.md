# After a rebuild from a source file, a restore reports a conflict

**Found** by the independent tester of restores, a model. `import --rebuild` saved a source file with revision 2's content. The restore of revision 3 exited with 1, and its new identifier stayed clear.

**Cause.** A source file has no revisions. Its row is revision 1 of history 0, and its checksum differs from that of the backup's original.

**A fix that was undone.** The row yielded to an amendment with its category and confirmation time and all its identifiers. The independent tester of histories, a model, then rebuilt from a file that was *newer* than the backup.
The restore exited with 0, flagged a removed identifier again, and expired a renewed report.

**Why no fix exists.** Let the backup have revision 2 with the identifiers A and B, and the file a row with A. The row may be from before revision 2, which added B, or from revision 3, which removed it.
The inputs are equal and the right results differ, so only the operator can decide. The restore keeps the row, names the report, and exits with 1. Restoring backups and exports first gives the conflict to the import instead.

**Test.** `amendment_does_not_replace_a_row_with_other_content_from_a_source_file`. It replaces a test that demanded the guess.
A row's own level was overwritten in the same way, which `restored_level_replaces_that_of_the_original_but_not_another_from_a_source_file` shows.
The expected failure is `known_issue_restore_conflicts_with_an_older_row_from_a_source_file`.
