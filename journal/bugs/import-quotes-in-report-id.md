# A space before a quoted `report_id` made the quotes part of it

**Found by** an independent tester of the clients, a model.

**How it showed.** `"d-1", "case-1"` was saved as `"case-1"` beside `case-1`, with exit status 0, and retracting `case-1` left the device flagged.

**Cause.** In CSV a quote counts only as a cell's first byte. Identifiers and categories ignore enclosing quotes, so nothing else failed.

**Fix.** An ID that is enclosed in quotes is rejected, except in an export. Removing them would count the reports of earlier imports twice.

**Test.** `an_id_that_keeps_its_quotes_is_rejected`.
