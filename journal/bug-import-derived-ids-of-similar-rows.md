# Rows without `report_id` counted twice for an alias, or lost an identifier to a similar row

**Found by** an independent tester of input formats, a model.

**How it showed.** Rows with `payee@ya.ru` and `payee@yandex.ru` became two reports. A row with a Java-form address was saved with only that address, or not at
all, if a row without it had been saved or retracted.

**Cause.** A derived ID hashes the forms of normalization version 1. And the other row's report was taken for what release 0.3.0 had saved of this one.

**Fix.** The pass before the upload finds both. Rows with equal content get the ID of the first one with an alias. A row whose former ID is another row's is saved
whole, or rejected if that ID is retracted, since 0.3.0 may have saved both as one report.

Hashing the current forms was rejected: every row with an alias would need a lookup of its former ID, so a `submit` token could no longer import it.

**Not fixed.** Rows in different files, and aliases of phone numbers and IP addresses. The store does not show whether 0.3.0 or another row saved a report.

**Cost.** The first pass reads every field of a file without IDs, and keeps an entry for each such row. A file with Java-form addresses is read once more.

**Tests.** `rows_that_differ_only_in_an_alias_have_one_derived_id`, `a_row_with_a_java_address_loses_no_identifier_to_another_row_of_its_file`.
