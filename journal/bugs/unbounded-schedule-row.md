# One identifier's scheduled reports were one row, which no snapshot could carry

**Found by** the independent tester of limits, a model.

**Symptom.** With 1.15 million reports on one identifier that expire within 3.5 days, the row exceeded a frame's 16 MiB, and an empty node never caught up. Each save on it rewrote megabytes.

**Cause.** The row held every scheduled report, and each timeline was computed from all of them.

**Fix.** Beyond 256 combinations of time and features, the reports move to rows of their own, under each attribute: category, amount digits and confirmation day, or else own level.
A timeline needs only the last report of each attribute, and the last 31 of each category. Equal reports are removed from a tally in one step.

Pages by time were rejected on paper: their summaries still grow with the reports.

**Cost.** Such a report has up to three more rows, and a timeline takes one seek for each distinct attribute. A large row of an earlier release is divided in the one transaction that next adds or removes a scheduled report.
Retracting an identifier's reports from the last to expire leaves tombstones that each seek passes.

**Tests.** `identifier_with_many_scheduled_reports_has_small_rows_and_an_exact_timeline`. Unit tests move the reports beyond 3 combinations, so the random tests of levels cover both forms.
