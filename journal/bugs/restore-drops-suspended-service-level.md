# A backup lacked the service level of a suspended identifier

**Found** by the independent tester of restores, a model: after a restore and an `uphold` with the scoring service down, a complete verdict had level 1 instead of 4.

**Cause.** A suspended token has no index entry, so its report's line has no level. The dispute's row had it, and was not in the backup.

**Fix.** Each part of a dispute in a backup has that level. A suspension no longer replaces it with 0, which a restore of the reports before the disputes did.

**Cost.** One byte in each part.

**Test.** `restore_keeps_the_service_level_of_a_suspended_token`.
