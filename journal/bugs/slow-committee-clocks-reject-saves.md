# Aggregator clocks that are behind make members reject valid reports

**Found by** the independent tester of the release, a model, on real processes. Release 0.6.0 has the bug too.

**Symptom.** All aggregators' clocks were 40 days behind, and the member's own was right. Saves, amendments and staged batches got 422, with "confirmed_at: must not be more than 24 hours in the future".
No acknowledged report is lost. But 422 says that the report is invalid, so no client repeats it, as it would after a 503. P7 allows a wrong clock to affect availability only.

**Cause.** `check_confirmation_time` gets the committee's clock, which is the median of the aggregators' and exists for query IDs. It does not use the [time of the member's store](../../docs/report-store.md#time), which detects such an error.
So it suffices that most aggregators' clocks are over 24 hours behind the report's `confirmed_at`.

**Open.** No fix was attempted, since the bug was found after the release's code was frozen.

**The fix that is left to try.** Compare `confirmed_at` with `NodeBackend::get_time_range` too, and respond with 503 `not_saved` if it is beyond the limit by the committee's clock but not by the latest time of that range.
`reject_if_new` already gives that response while a node has no committee's clock. By reading, `validate_amendment` lacks even that case, so both should share one check.

**Test.** `known_issue_a_committee_clock_that_is_behind_rejects_a_valid_report` is the expected failure. It saves one report through the HTTP server, whose mock backend supplies the two times.
