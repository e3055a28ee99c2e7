# The refusal at 186 ms discards verdicts that would arrive in time (open)

**Found by** the independent tester of the fixes, a model.

**Symptom.** The aggregators are near each other, and the querier has a round-trip time of 92 ms to them. All of 100 queries get a provisional refusal after about
186 ms. Release 0.4.0 gave 93 incomplete verdicts, at a median of 192 ms.

**Cause.** `QueryState::get_refusal_time` assumes that a first share comes well before the last, but the shares of near aggregators arrive together.
`Submission::update_coordinator` can plan the opening with a margin under `REFUSAL_MARGIN`, so the gateway refuses before the time for which it has planned the answer.

**Introduced by** 7b36c87, the fix of [late refusals](bug-refusal-at-the-deadline-is-late.md).

**Possible fix.** Refuse no earlier than a few milliseconds after the planned opening, nor before `earliest_end`, and no later than the deadline.

**Test.** `refusal_margin_drops_timely_verdicts` in `tests/known_issues`, which is expected to fail. It injects a round-trip time of 90 ms, at which 0.4.0 gave 40 of 50 verdicts, against 3.
