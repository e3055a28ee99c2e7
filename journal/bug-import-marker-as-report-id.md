# `<NA>` and `#REF!` were saved as report IDs

**Found by** the independent tester of the clients, a model.

**How it showed.** Once the ID `<NA>` was retracted, another case with that cell counted as "already retracted", with exit status 0. Adjacent rows with `#REF!` became one report.

**Cause.** The ID column knew only nine markers of a missing value.

**Fix.** It uses the list of the other columns, and takes spreadsheet errors for missing IDs too. A report that is saved under such an ID stays reachable, and its export quotes it.

**Tests.** `a_marker_of_a_missing_value_or_a_spreadsheet_error_is_no_report_id`.
