# A rebuild from an export ends a suspension

**Found** by the independent tester of restores, a model: after `suspend`, `export`, a loss and `import --rebuild`, the identifier was flagged again, and no command said so.

**Cause.** An export has only the reports. A suspension is a row of its dispute.

**Still open.** `export` now names the number of suspended reports, and advises a backup, which keeps them. That is no fix.

| option, none of them built | objection |
|---|---|
| a column with the suspended identifiers | Only its dispute can end a suspension, and the relays do not deliver a closed one again. The report would stay suspended for good. |
| omit the suspended identifiers, or write an expiry | It changes the report, and `uphold` cannot undo that. This was the bug of release 0.6.0. |
| the encrypted disputes in the export | It works, and needs a new kind of row in both formats, which other programs read. That is a backup. |

**Test.** `known_issue_suspension_outlasts_a_rebuild_from_an_export`.
