# An amendment ended a suspension, or made it permanent

**Found** by the independent tester of the store's leads, a model: a client's own record with a corrected category flagged the customer again. A client that copied the shown expiry in whole seconds left the report expired after `uphold`, and a purge erased it.

**Cause.** A suspension was stored as the report's own `expires_at`, which every amendment replaces, and `uphold` recognized it only by equal milliseconds.

**Fix.** The record no longer changes; see [suspensions](../design/suspensions.md). The migration also recognizes the time in whole seconds.

**Test.** `no_amendment_ends_a_suspension_or_outlasts_it` and `migration_gives_a_suspended_report_its_expiry_and_its_other_tokens_back`.
