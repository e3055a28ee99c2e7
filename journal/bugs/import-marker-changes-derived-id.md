# A marker of a missing device changed a derived ID

This describes 0.5.0. [IDs from canonical content](../design/import-content-ids.md) followed.

**Found by** the independent tester of the clients, a model.

**How it showed.** A row counted twice if its empty device cell was written once as `<NA>`.

**Cause.** A derived ID hashes what normalization version 1 read, and that took `<NA>` for a device.

**Fix.** Within one file, such rows get one ID, [like aliases](import-derived-ids-of-similar-rows.md).

**Not fixed** across files. Hashing without the marker would count saved rows twice, unless each such row is looked up, which a `submit` token cannot do.
Looking up only with a token that can would give a row two IDs, depending on the token.

**Attempt.** Such a row looked up the ID of its canonical content, and took it if it was saved or retracted. Aliases of phone numbers and IP addresses in one file shared an ID too.
The tester of that change, a model, revived retracted reports in two ways: a canonical row took the ID of an alias beside it, and a rerun with a `submit` token skipped the lookup.
At nodes of 0.4.0, a UDID's second form also conflicted, and stayed `clear`. The change was removed. Two other designs fail by argument: a canonical row cannot list its aliases
to look them up, and a search by identifier finds no retracted report, since a retraction keeps only its ID.

**Tests.** The known issues in `crates/import/tests/transfer/reruns.rs`, `rows_that_differ_only_in_a_marker_of_a_missing_device_count_once`, `known_issue_markers_of_a_missing_device_in_two_files_count_separately`.
