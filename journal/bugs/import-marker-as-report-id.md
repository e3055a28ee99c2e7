# `<NA>` and `#REF!` were saved as report IDs

**Found by** the independent tester of the clients, a model.

**How it showed.** Once the ID `<NA>` was retracted, another case with that cell counted as "already retracted", with exit status 0. Adjacent rows with `#REF!` became one report.

**Cause.** The ID column knew only nine markers of a missing value.

**Fix.** The other columns' markers and spreadsheet errors reject the row, except under the header of an export. The cause says to retract what an earlier import saved.

**A failed attempt** read them as empty cells. The tester of the fix, a model, showed that a rebuild from an export of 0.4.0 then lost such reports and their neighbours, and that nothing warned of counting a corrected row twice.

**Tests.** `a_marker_of_a_missing_value_or_a_spreadsheet_error_is_no_report_id`.
