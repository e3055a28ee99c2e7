# After a rebuild from a source file, a restore reports a false conflict

**Found** by the independent tester of restores, a model. `import --rebuild` saved a source file with revision 2's content. The restore of revision 3 exited with 1, and its new identifier stayed clear.

**Cause.** The rebuilt row is revision 1 of history 0, so the store took it for the original, and its checksum differed from the backup's.

**Fix.** A first revision of history 0 yields to an amendment that has its category and confirmation time, and flags all its identifiers. Any other amendment is still a conflict, which keeps the row: it cannot be told from a reused ID.
Marking every rebuilt row as of unknown origin was rejected: it costs a row for each report, and would let a lost report overwrite one that reused its ID.

**Test.** `later_revision_replaces_a_row_that_a_rebuild_took_from_a_source_file`.
