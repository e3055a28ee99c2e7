# An alias, or a marker of a missing device, changed a derived ID

**Found by** the independent tester of the clients, a model.

**How it showed.** A row counted twice if its empty device cell was written once as `<NA>`. So did aliases of a phone number or an IP address in one file, and a file whose
aliases were reordered.

**Cause.** A derived ID hashes what normalization version 1 read, and that took `<NA>` for a device.

**Fix.** Within one file, such rows get one ID, [like aliases](bug-import-derived-ids-of-similar-rows.md).

Such a row also looks up the ID of its canonical content, and those of up to seven other aliases in its file. It takes one that is saved or retracted, unless its own is.
A new report keeps the ID that 0.4.0 derived, so a `submit` token, which skips the lookup, can repeat the import.

**Not fixed.** The alias or marker is in the earlier file, or the token cannot read. An alias that is dialled from abroad with another exit code than `00` or `011` is not compared.

| Design | Why it was rejected |
|---|---|
| The canonical row looks up the IDs of its aliases | they cannot be listed: `x@payee.fastmail.com` has unlimited aliases |
| Each row searches by identifier | a search for every row of every file; and a retraction keeps only its ID, so the case would still return |
| Save new rows under the canonical ID | the same file would count twice after an import by 0.4.0 and one with a `submit` token, or after a rebuild and a restore |

**Cost.** One lookup for each row with an alias, and two if the other report exists. The first pass also normalizes IP addresses and some phone numbers.

**Tests.** `crates/import/tests/transfer/reruns.rs`, `rows_that_differ_only_in_a_marker_of_a_missing_device_count_once`,
`known_issue_markers_of_a_missing_device_in_two_files_count_separately`, `known_issue_aliases_in_two_files_without_ids_count_separately`.
