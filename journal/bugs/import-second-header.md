# An import dropped or misaligned the rows of a file with two headers

**Found by** an independent tester of the operator's tools, a model, and an independent tester of input formats, a model.

**How it showed.** Two concatenated files saved 40 of 80 rows, or saved analysts' names as devices, with exit status 0.

**Cause.** The row with the most known names was the header, and everything above it was discarded unseen. Below it, only an identical
header was recognized.

**Fix.** A row above the header that reads as a report, or a header with other fields anywhere in the file, stops the import in the pass
that precedes the upload. Every skipped line is counted and listed. A header that has data in it and no row below, as in a file without line
endings, is an error.

Reading each part under its own header was not built: the file of rejected rows has one header.

**Cost.** A file without `report_id` is read once more. A title that looks like a report must be deleted.

**Tests.** `a_header_with_other_columns_stops_the_import_before_any_row`, `a_row_above_the_header_stops_the_import`,
`titles_repeated_headers_and_footers_are_listed`, `a_file_without_line_endings_is_refused`.
