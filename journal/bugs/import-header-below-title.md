# A header without known names, below a title with one, was saved as a device

This describes 0.5.0. [One mapping for each file](../design/import-mapping.md) replaced these rules.

**Found by** an independent tester of the fixes, a model.

**How it showed.** Below the title `Case,Device`, the header `ref,fingerprint_v2` was saved as a report, with exit status 0.

**Cause.** Rows of words are found by comparison with the first row, so the first row itself was never checked.

**Fix.** It is rejected if all its cells look like column names, and the next device is an ID of another format. A category, another identifier or a quoted device marks it as data.
The choice of the header is unchanged.

**Not fixed.** The devices are themselves words or short numbers, or a name has a digit other than a version, such as `handset2`. That row has the shape of data, such as `c1,kiosk`.

**Cost.** A first row such as `Ann,kiosk` among IDs needs quotes or a category, as it does in any other position.

**Tests.** `a_header_without_known_names_below_a_title_is_rejected`, `a_first_row_that_resembles_the_next_or_has_a_category_is_no_header`,
`a_header_or_total_that_release_0_4_saved_counts_once_and_can_be_retracted`, `known_issue_a_header_below_a_title_and_above_short_numbers_is_a_report`.
