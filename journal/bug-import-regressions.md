# The stricter importer refused ordinary files, and counted some rows twice

**Found by** an independent tester of the importer's fixes, a model, who compared them with release 0.4.0.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| A title row stopped the import | any full row with a digit was a report, and any table above was a second header | such a row needs a valid category or identifier; a table of one row without a case's fields is a title | `ordinary_titles_are_skipped` |
| `Phone` in an ignored column stopped it | one name of an identifier type made a header | the row must also fill an identifier column, or have only names | `a_row_that_names_an_identifier_type_is_only_rejected` |
| A delimiter after every row rejected all rows | `1250.50,87` and aligned cells looked split | an amount with decimals is complete; only one space after `,` or `;` is a sign | `a_delimiter_after_every_row_is_accepted` |
| Two JSON rows with the ID `NULL` became one report | any line with `identifiers` was taken literally | only a line with the bytes that `export` writes is | `a_json_line_that_export_did_not_write_is_checked_like_a_csv_row` |
| A padded ID counted twice once its quotes were removed | quotes decided whether it was trimmed | the header decides | `a_padded_id_counts_once_with_and_without_quotes` |
| The order of labels changed a derived ID; a misread row vanished after its retraction | the ID hashed the reading of 0.4.0 | it hashes the content, and the row is rejected if only its former ID exists | `a_misread_row_is_rejected_whether_its_report_is_live_or_retracted` |
| `--rebuild` timed out at a node of 0.4.0 | that node refuses lookups while it is behind | they are skipped there | `a_rebuild_does_not_read_from_an_old_node_that_is_behind` |
| Shifted text or a column's name became a device, as in 0.4.0 | the checks needed most rows to be short, and missed amounts and numbered names | one short report suffices; a short row with words as its device is rejected | `misplaced_text_is_not_read_as_a_device` |

A misread row is not saved after the retraction, because the retraction may mean that the case was cleared.

**Cost.** A file of one row above another file can be skipped as a title; its lines are listed. A row without `report_id` that 0.4.0 would
misread needs a token that can read reports, and is found only if the labels have the order that 0.4.0 was given. One word after an
unquoted line break is still read as a device.
