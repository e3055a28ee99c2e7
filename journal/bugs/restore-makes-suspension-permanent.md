# After a restore, `uphold` left a report expired

**Found** by the independent tester of the operator's tools, a model: two disputes had suspended one report at different times. After a restore both were upheld, the report stayed expired, and a purge erased it.

**Cause.** The restore added the second dispute to the first one's row, which had an outdated expiry.

**Fix.** A suspension has no expiry any more; see [suspensions](../design/suspensions.md). For a backup of 0.6.0, each suspension's time is compared with the report's.

**Test.** `migration_keeps_two_suspensions_of_one_report_apart`.
