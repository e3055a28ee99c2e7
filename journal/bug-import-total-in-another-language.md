# A total in another language was imported as a device

**Found by** an independent tester, a model.

**How it showed.** The footer `Gesamt,12` saved the device `Gesamt` or `12`, with exit status 0, if options gave the category and the date.

**Cause.** Totals were recognized by their English labels, and a device column accepts nearly any text.

**Fix.** A row is rejected by its shape: it starts with a word, has only words and short numbers, and lacks a valid category, while the first row has a device ID.
No identifier is read differently, so tokens and derived IDs are unchanged.

**Cost.** A real row such as `kiosk,12` among IDs needs a category or quotes.

**Not fixed.** A total is still saved if the file's first device is itself a word, a short number or text with spaces, or if its label is one word without a number.

**Tests.** `a_total_in_any_language_is_rejected`, `a_row_with_an_id_a_category_or_a_quoted_device_is_not_a_total`,
`a_total_that_an_earlier_release_saved_counts_once_and_can_be_retracted`, `known_issue_a_total_among_short_numeric_devices_is_saved`.
