# `import` took a row with an invalid value for a second header

**Found by** the independent tester of the operator's tools, a model.

**How it showed.** `import --rebuild` refused a whole CSV export with "a header with other columns", because one of its first 50 rows had the device `device_id=`, which release 0.6.0 accepted.
Any file with the columns `type` and `value` could fail likewise.

**Cause.** The search for the header took a row for data only if it had a valid identifier. Otherwise its cells `device` and `device_id=` named fields, and the following rows could be read under them.

**Fix.** A row that `export` wrote is always data. So is a full row of a table of cases that has a valid type or date in that column; its invalid value then rejects only that row.

**Cost.** None.

**Tests.** `an_exported_value_that_names_a_field_is_no_header` and `an_invalid_value_that_names_a_field_is_no_header`.
