# A data row was taken for the header

**Found by** the independent tester of the clients, a model.

**How it showed.** Under `email,channel,signal`, the row `a@example.com,Phone,Device` became the header. With `--skip-invalid`, the addresses were lost and a word was saved as a device.

**Cause.** The row with the most known names won.

**Fix.** A row that holds a report under an earlier candidate, which has at least as many names, is no candidate. A title such as `Device,,` has fewer.

**Tests.** `a_report_whose_other_cells_are_names_of_fields_is_not_the_header`.
