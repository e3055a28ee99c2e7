# Names, words and row numbers were imported as devices

This describes 0.5.0. [One mapping for each file](../design/import-mapping.md) replaced these rules.

**Found by** an independent tester of input formats, a model, and an independent tester of the importer's fixes, a model.

**How it showed.** With exit status 0, an import saved `bo7` below the second header `analyst1,handset`, `Bo7` from `Lind,Bo7,d-1`, `1 d-2` from a printed
data frame, and `unanswered` from a note with an unquoted line break. A row whose note continued with `#17` lost its expiry.

**Cause.** A device column accepts nearly any text, and each of these rows has a plausible number of cells.

**Fix.** Rows are compared with the first one that has a device, by the prefix, or the punctuation and length, of that ID.

| Sign | Result |
|---|---|
| An ignored column that had other text has the first device's shape, and the device has not | rejected if the device is no ID at all; the import stops if the row follows one of words, which is then a header |
| The row has only words, and no valid category | rejected |
| Two names, such as `O'Neil,Mary-Ann`, of which the second is the device, and then an ID in an ignored column | rejected |
| The device has no digit and follows a space, unlike the ID in the next, ignored column; or it completes `O'Neil, Mary-Ann` among IDs | rejected |
| Every first cell starts with a rising number and a space | the import stops |

A first version compared only punctuation, and rejected a row in 19 of 500 generated valid files that mix formats of IDs.

Quoting the device overrides each rule. A row that starts like a comment continues the one before it if it has exactly the missing cells.

**Cost.** A file that mixes IDs with words such as `kiosk` may need quotes. That includes `Bo,Pixel7`, which has the shape of the second header `Owner,Handset2`
and of the split name `Lind,Bo7`.

**No fix exists** for a shift of every row by text that looks like an ID. Under `cases,device,note`, the row `c-1,c-2,d-1` is two unquoted cases without a note. It is also,
byte for byte, what a correct writer produces for one case, the device `c-2` and a note. A rule that rejects one rejects the other, and valid files have such rows, as under
`replaces,device,note`. `--dry-run` shows the reading.

**Tests.** `a_second_header_without_a_known_name_is_not_a_report`, `a_name_with_an_unquoted_delimiter_is_not_a_device`,
`an_index_column_before_a_space_stops_the_import`, `the_rest_of_an_unquoted_line_break_is_not_a_report`, `a_split_name_with_punctuation_is_not_a_device`,
`a_device_may_resemble_the_id_in_the_previous_column`, `known_issue_a_shift_of_every_row_makes_other_text_the_device`, `known_issue_a_word_among_device_ids_is_rejected`.

## A shift of every row

`c-1,c-2,d-1` under `cases,device,note` saved `c-2`, and a test had been changed to expect that. A row is now rejected if its device is numbered like the ID in the ignored column before it,
and the ignored column after it has another kind of ID. The test is `a_shift_of_every_row_makes_no_other_text_the_device`.

The independent tester of files, a model, found that this rejected every row of `previous_device,device,customer`. The header now decides: the rule does not apply after a column that is named for a device
or a relation, such as `replaces`. After any other name, a correct file with those cells needs `--device-pattern` or `--column device=NAME`. The tests are `a_device_may_resemble_the_id_in_the_previous_column` and
`known_issue_a_device_after_a_similar_id_under_an_unlisted_name_needs_an_option`.
