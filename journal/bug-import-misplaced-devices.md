# Names, words and row numbers were imported as devices

**Found by** an independent tester of input formats, a model, and an independent tester of the importer's fixes, a model.

**How it showed.** With exit status 0, an import saved `bo7` below the second header `analyst1,handset`, `Bo7` from `Lind,Bo7,d-1`, `1 d-2` from a printed
data frame, and `unanswered` from a note with an unquoted line break. A row whose note continued with `#17` lost its expiry.

**Cause.** A device column accepts nearly any text, and each of these rows has a plausible number of cells.

**Fix.** Rows are compared with the first one that has a device, by the prefix, or the punctuation and length, of that ID.

| Sign | Result |
|---|---|
| An ignored column that had other text has the first device's shape, and the device has not | rejected if the device is no ID at all; the import stops if the row follows one of words, which is then a header |
| The row has only words, and no valid category | rejected |
| Two capitalized names, of which the second is the device, and then an ID in an ignored column | rejected |
| Every first cell starts with a rising number and a space | the import stops |

A first version compared only punctuation, and rejected a row in 19 of 500 generated valid files that mix formats of IDs.

Quoting the device overrides each rule. A row that starts like a comment continues the one before it if it has exactly the missing cells.

**Cost.** A file that mixes IDs with words such as `kiosk` may need quotes. A file in which every row is shifted by text that looks like an ID is
valid CSV with another meaning, and cannot be detected; `--dry-run` shows it.

**Tests.** `a_second_header_without_a_known_name_is_not_a_report`, `a_name_with_an_unquoted_delimiter_is_not_a_device`,
`an_index_column_before_a_space_stops_the_import`, `the_rest_of_an_unquoted_line_break_is_not_a_report`.
