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
| `Tier-1` missed the label `Tier 1` | only a hyphen between letters separated words | one between a letter and a digit does too | `a_label_ignores_the_separator_before_its_number` |
| A mapped key that one JSON file omitted stopped its import | any such mapping counted as a typo | only that of `report_id` does, or one that resembles an ignored key | `a_mapped_json_key_may_be_in_no_row_unless_another_key_resembles_it` |
| A valid row beside a damaged one was rejected | any row without a readable ID could continue it | not if their category or date differs, or if the file has one row per report | `a_report_beside_a_damaged_row_of_another_report_is_imported` |
| `H,20240201` above a device column stopped the import | any number was a plausible device | only if the rows have such IDs | `a_number_in_a_title_is_not_a_device_unless_the_rows_have_such_ids` |
| `1250,87,` under `amount,score` was rejected | it may be an amount with a decimal comma | another row, the column's name or `--decimal-separator point` decides; otherwise the cause says how to | `a_trailing_delimiter_after_two_integers_needs_a_sign_that_the_amount_is_whole` |

A misread row is not saved after the retraction, because the retraction may mean that the case was cleared.

**Cost.** A file of one row above another file can be skipped as a title; its lines are listed. A row without `report_id` that 0.4.0 would
misread needs a token that can read reports, and is found only if the labels have the order that 0.4.0 was given.
