# An import saved rounded IDs, comments, totals and a phone number of the wrong country

**Found by** an independent tester of input formats, a model.

**How it showed.** Rounded report IDs merged cases. A rounded device, `="00123"`, a comment among short rows and `Total` in a later column
were saved. A footer with a stray quote hid the rest of the file. A JSON row's `country` did not reach its `identifiers`. A valid note with
a line break and commas was rejected.

**Cause.** Each check covered only the layout for which it was written.

**Fix.** The checks cover these layouts. All of the wrong values are rejected, not read differently, so no derived ID changes.

**Cost.** An unquoted correct number of 18 or more digits is rejected as an ID or a device if all digits after the 15th are 0.

**Tests.** `ids_that_a_spreadsheet_changed_are_rejected`, `comments_totals_and_stray_quotes_are_found_in_any_layout`,
`a_country_outside_the_identifiers_is_not_replaced_by_the_default`.
