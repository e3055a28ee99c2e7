# A total in another language was imported as a device

This describes 0.5.0. [One mapping for each file](../design/import-mapping.md) replaced these rules.

**Found by** an independent tester, a model.

**How it showed.** The footer `Gesamt,12` saved the device `Gesamt` or `12`, with exit status 0, if options gave the category and the date.

**Cause.** Totals were recognized by their English labels, and a device column accepts nearly any text.

**Fix.** A row is rejected by its shape: it starts with a word, has only words and short numbers, and lacks a valid category, while the first row has a device ID.
A row of only numbers and common words for a total, such as `Summe` or `合计`, is rejected whatever the first row has.
No identifier is read differently, so tokens and derived IDs are unchanged.

**Cost.** A real row such as `kiosk,12` among IDs needs a category or quotes.

**Not fixed.** A total with another label is still saved if the file's first device is itself a word, a short number or text with spaces, or if its label is one word without a number.
Below `Ann,4711`, the total `Cyfanswm,12` and the report `Bo,12` differ only in the meaning of a word, so no rule on shapes can separate them.

**Tests.** `a_total_in_any_language_is_rejected`, `a_row_with_an_id_a_category_or_a_quoted_device_is_not_a_total`,
`a_total_that_an_earlier_release_saved_counts_once_and_can_be_retracted`, `a_total_with_a_common_label_is_rejected_among_any_devices`,
`known_issue_a_total_with_an_unlisted_label_among_short_numeric_devices_is_saved`.
