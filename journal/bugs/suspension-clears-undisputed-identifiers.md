# A suspension cleared the report's other identifiers

**Found** by the independent tester of the store's leads, a model: a customer's dispute cleared the mule in the same report. The manual said so.

**Cause.** A suspension was stored as the report's own `expires_at`.

**Fix.** A suspension belongs to one report and one token; see [suspensions](../design/suspensions.md).

**Test.** `suspension_changes_no_record_and_only_the_disputed_token`, and `decisions_change_verdicts_and_count_as_reviews` for the cover.
