# A rebuild from an export ends a suspension

**Found** by the independent tester of restores, a model: after `suspend`, `export`, a loss and `import --rebuild`, the identifier was flagged again, and no command said so.

**Cause.** An export has only the reports. A suspension is a row of its dispute.

**Fix.** The export of a suspended report has the cell `report_suspensions`: the disputes that suspend it, each with only that report, encrypted like a page of a backup. `import --rebuild` restores them before the report,
so the staff can still decide them. It rejects a row whose cell no node can decrypt.

**Second fix.** Any other import ignored the cell and flagged the identifiers, of which only `export` warned. It now rejects the row and names both remedies, unless the member already has that report, so importing an own export still changes nothing.
It cannot keep the suspension, which needs the scope `admin` and the exporting member's keys. The cost is one lookup for each such row, and exit status 1. Exports of release 0.6.0 have no such cell.

| rejected option | objection |
|---|---|
| a column with the suspended identifiers | Only its dispute can end a suspension, and the relays do not deliver a closed one again. The report would stay suspended for good. |
| omit the suspended identifiers, or write an expiry | It changes the report, and `uphold` cannot undo that. This was the bug of release 0.6.0. |
| all disputes as a new kind of row | Other programs read both formats, and the pages need the scope `admin`. |

**Tests.** `suspension_outlasts_a_rebuild_from_an_export`, `an_import_without_rebuild_rejects_a_suspended_report_that_the_member_lacks`, and the model test.
