# A data row was taken for the header

This describes 0.5.0. [One mapping for each file](../design/import-mapping.md) replaced these rules.

**Found by** the independent tester of the clients, a model.

**How it showed.** Under `email,channel,signal`, the row `a@example.com,Phone,Device` became the header. With `--skip-invalid`, the addresses were lost and a word was saved as a device.

**Cause.** The row with the most known names won.

**Fix.** The rows decide. A later candidate is data if they have valid identifiers other than devices only under the earlier one. If both fit, or devices are the only evidence, the import stops.

**A failed attempt** took every row with a report under an earlier candidate for data. The tester of the fix, a model, showed that the title `Case,Device` then replaced the header
`ref,fingerprint_v2`, and that an unnamed index column kept the bug. The next tester showed that the later row still won if both fitted.

**Tests.** `a_report_whose_other_cells_are_names_of_fields_is_not_the_header`.
