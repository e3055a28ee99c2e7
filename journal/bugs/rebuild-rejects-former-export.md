# `import --rebuild` rejected reports in a CSV export of 0.4.0

**Found by** an independent tester of the importer, a model.

**How it showed.** Reports whose identifiers have become invalid were rejected, although the manual says that `--rebuild` takes them.

**Cause.** A row counted as exported only if its ID was quoted, which 0.4.0 did not do.

**Fix.** Under the export's exact header, an identifier in canonical form that 0.4.0 accepted as new input is kept. A first version kept whatever any release may have saved,
and so would have taken a spreadsheet's `3.52099E+14`. The checks for a spreadsheet's changes still apply
to such a row, so a device like `<NA>` or a number that looks rounded needs quotes around the row's ID.

**Test.** `a_rebuild_takes_such_a_report_from_an_export_of_release_0_4`.
