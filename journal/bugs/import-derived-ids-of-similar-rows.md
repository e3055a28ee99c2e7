# Rows without `report_id` counted twice for an alias, or lost an identifier to a similar row

This describes 0.5.0. [IDs from canonical content](../design/import-content-ids.md) followed.

**Found by** an independent tester of input formats, a model, and an independent tester of the clients, a model.

**How it showed.** Rows with `payee@ya.ru` and `payee@yandex.ru` became two reports. A row with a Java-form address was saved with only that address, or not at
all, if a row without it had been saved or retracted.

**Cause.** A derived ID hashes the forms of normalization version 1. And the other row's report was taken for what release 0.3.0 had saved of this one.

**Fix.** The pass before the upload finds both. Rows with equal content get the ID of the first one with an alias. A row whose former ID is another row's is saved
whole. If that ID is retracted, or the other row was in another file, the store does not show whether 0.3.0 saved this row: its manifests and reports have the same
bytes either way. So the row is rejected, with both remedies.

A first version rejected it only without `--skip-invalid`, since 0.3.0 needed that option to save it. But the option does not show that the file was imported before, and a
new case was still dropped with exit status 0. Now the operator reports the address of a row that 0.3.0 did save, which 0.4.0 added by itself.

Hashing the current forms was rejected: every row with an alias would need a lookup of its former ID, so a `submit` token could no longer import it.

**Not fixed.** Aliases in different files, and those of phone numbers and IP addresses.

**Cost.** The first pass reads every field of a file without IDs, and keeps an entry for each such row. A file with Java-form addresses is read once more.

**Tests.** `rows_that_differ_only_in_an_alias_have_one_derived_id`, `a_row_with_a_java_address_loses_no_identifier_to_another_row`,
`skip_invalid_does_not_take_a_row_with_a_java_address_for_a_similar_one`, `a_java_address_that_release_0_4_saved_alone_counts_once`.
