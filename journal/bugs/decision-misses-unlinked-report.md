# A decision neither covered nor named a revived report

**Found** by the independent tester of restores, a model: after an upgrade and a rise of the maximum report age, `suspend` got 200 with no report, and the identifier stayed flagged.

**Cause.** The search of a migrated or restored dispute ended without a scan if the index lacked its token. An expired report then had no link, and later disputes started no search. This was new with the links.

**Fix.** Every search scans. The shortcut is deleted.

**Cost.** After an upgrade or a restore, one scan of all reports for each 4,096 disputed tokens without a linked report. New disputes can wait for one such scan.

**Test.** `restored_dispute_finds_a_report_that_is_not_live`.
