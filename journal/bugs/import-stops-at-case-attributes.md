# `import` stopped at ordinary columns that 0.6.0 ignored

**Found by** the independent tester of files, a model, before the release.

**How it showed.** Exit status 1 at `owner`, `source_email`, `customer_number`, `app` or `beneficiary_ref_no` beside `type` and `value`, at `beneficiary_bank_lei`, at a `source` with `victim`, and at a count named `victim`.
A `level` of 1, 5 and 30 was read as the reports' levels. The first advice would have flagged staff.

**Cause.** The [check of ignored columns](ignored-column-not-recognized.md) treated `value` like a column that is read only for its name, and the check of roles matched substrings.

**Fix.** `type` and `value` count as a choice, except beside accounts or a column that is named for a payee or suspect. References, versions and a bank's own identifiers are attributes.
A role needs a whole label or a Boolean value. A `level` with mostly other numbers is ignored.

**Cost.** An import ignores a second email address beside `type` and `value` under a neutral name, as 0.6.0 did. A screening still stops there.

**Tests.** `an_import_needs_no_option_for_attributes_of_a_case`, `a_column_about_a_cases_victim_marks_no_row`, `a_severity_on_another_scale_is_no_level`.
