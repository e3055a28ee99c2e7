# An export made a suspension permanent

**Found** by the independent tester of the store's leads, a model: a store that was rebuilt from an export never counted a report that had been suspended during the export.

**Cause.** A suspension was stored as the report's own `expires_at`, so the export had it.

**Fix.** The record keeps its own expiry; see [suspensions](../design/suspensions.md). An export of a current store first waits for the migration of 0.6.0's suspensions.

**Cost.** An export has no disputes, so the rebuilt store counts the report until the dispute is decided again. Files that 0.6.0 exported cannot be repaired.

**Test.** `suspension_changes_no_record_and_only_the_disputed_token`.
