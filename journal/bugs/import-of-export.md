# Importing an export doubled, revived or rejected reports

**Found by** an independent tester of the operator's tools, a model.

**How it showed.** IDs with trailing spaces were saved again without them. The IDs `NULL` and `4711.0`, the currency `NAN`, long numbers
that end in zeros, and reports that only an earlier release accepted were rejected.

**Cause.** The importer trimmed every value, and applied its checks for spreadsheet damage to its own files.

**Fix.** A quoted ID keeps its white space. `export` quotes every ID, and such a row under the export's header is taken literally, as is a
JSON request body. Other quoted cells are still checked, because some exporters quote `NULL` too.

A padded ID is looked up in its trimmed form, which an earlier import may have saved. A literal row that is invalid today passes if the
member has its ID. Elsewhere it stays rejected, because it is new input there.

Both rules were too wide, and were [narrowed](import-regressions.md) to the files that `export` writes.

**Cost.** A row that keeps a padded ID needs a lookup, and so a token that can read reports.

**Tests.** `importing_an_export_changes_nothing_and_reproduces_the_reports`,
`an_exported_report_that_is_invalid_today_passes_only_where_it_is_saved`, `an_id_that_an_earlier_import_trimmed_counts_once`.

**Second pass.** A member that was rebuilt from its export still lacked the reports that only an earlier release accepted. `import --rebuild` now takes them, as `restore`
does, and a plain import names that option: `a_rebuild_takes_an_exported_report_that_is_invalid_today`.
