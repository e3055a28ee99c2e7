# A marker of a missing device changed a derived ID

**Found by** the independent tester of the clients, a model.

**How it showed.** A row counted twice if its empty device cell was written once as `<NA>`.

**Cause.** A derived ID hashes what normalization version 1 read, and that took `<NA>` for a device.

**Fix.** Within one file, such rows get one ID, [like aliases](bug-import-derived-ids-of-similar-rows.md).

**Not fixed** across files. Hashing without the marker would count saved rows twice, unless each such row is looked up, which a `submit` token cannot do.
Looking up only with a token that can would give a row two IDs, depending on the token.

**Tests.** `rows_that_differ_only_in_a_marker_of_a_missing_device_count_once`, `known_issue_markers_of_a_missing_device_in_two_files_count_separately`.
