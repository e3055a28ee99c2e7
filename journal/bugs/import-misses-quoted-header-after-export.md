# `import` read a second table under an export's header

**Found by** an independent tester, a model.

**How it showed.** A CSV export was followed by a file with other columns that quotes every cell, as R and PowerShell do. Only that file's header was rejected.
Its `closed_at` was saved as `expires_at`, an amount of 1250 as 12.50, and a case number as the device. Release 0.6.0 did so after 50 exported rows, and an [unreleased fix](import-takes-invalid-row-for-header.md) after one.

**Cause.** Under an export's header, every row with a quoted first cell counted as exported, and so as no header.

**Fix.** That exemption also needs a `confirmed_at` cell that starts with a digit, which every exported row has. A valid type would not do, since a header may name its second column `device`.

**Cost.** None.

**Test.** `a_quoted_header_with_other_columns_after_an_export_stops_the_import`.
