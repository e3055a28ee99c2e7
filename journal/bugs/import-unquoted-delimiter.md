# An unquoted delimiter shifted a row whose last cell was empty

**Found by** an independent tester of input formats, a model.

**How it showed.** `Lind, Bo` saved the device `Bo`, and `18,250.50` was saved as 18.00.

**Cause.** Blank surplus cells were always accepted, and the shift moves the empty last cell there.

**Fix.** They are accepted only if the header or all sampled rows have them. In the second case the row must show no sign of a split: a
space after the delimiter, a backslash before it, or digits after an amount. If every row has one unquoted delimiter without such a sign,
only [the device's shape](import-misplaced-devices.md) can tell the file from one with trailing delimiters.

The first two signs also reject a row in a file whose rows omit their empty last cells. Under a header with one column, a device with a tab or
a final semicolon is rejected.

**Cost.** A single row with a trailing delimiter after an empty or ignored cell is rejected.

**Tests.** `a_blank_surplus_cell_is_accepted_only_at_the_end_of_every_row`,
`a_misplaced_cell_is_rejected_even_if_the_number_of_cells_fits`.
