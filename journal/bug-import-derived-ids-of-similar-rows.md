# Rows without `report_id` counted twice for an alias, or lost an identifier to a similar row

**Found by** an independent tester of input formats, a model, and an independent tester of the clients, a model.

**How it showed.** Rows with `payee@ya.ru` and `payee@yandex.ru` became two reports. A row with a Java-form address was saved with only that address, or not at
all, if a row without it had been saved or retracted.

**Cause.** A derived ID hashes the forms of normalization version 1. And the other row's report was taken for what release 0.3.0 had saved of this one.

**Fix.** The pass before the upload finds both. Rows with equal content get the ID of the first one with an alias. A row whose former ID is another row's is saved
whole. If that ID is retracted, or the other row was in another file, the store does not show whether 0.3.0 saved this row: its manifests and reports have the same
bytes either way. That release saved such a row only under `--skip-invalid`, so without that option the row is rejected, with both remedies.

Hashing the current forms was rejected: every row with an alias would need a lookup of its former ID, so a `submit` token could no longer import it.

**Not fixed.** Aliases in different files, and those of phone numbers and IP addresses. Under `--skip-invalid`, a similar row of another file is still taken for this one.

**Cost.** The first pass reads every field of a file without IDs, and keeps an entry for each such row. A file with Java-form addresses is read once more.

**Tests.** `rows_that_differ_only_in_an_alias_have_one_derived_id`, `a_row_with_a_java_address_loses_no_identifier_to_another_row`.
