# A purge erased a report that an amendment had just renewed

**Found by** four independent testers, all models, by plain use: an amendment got 200 beside a purge, and the report was then retracted for good.

**Cause.** The purge selected expired reports in a read, and later wrote an unconditional retraction for each.

**Fix.** `Operation::Purge` names the revision and the expiry that the read saw. The state machine retracts only a report that still has both, is expired and is not suspended. A write copy keeps that condition.
`purged` counts only the reports that are erased. A report whose level changes meanwhile waits for the next purge.

**Tests.** `purge_retracts_only_the_expired_revision_that_it_names`, `purge_skips_a_suspended_report_until_the_dispute_is_decided` and `write_copy_keeps_an_applied_purge_with_its_precondition`.
