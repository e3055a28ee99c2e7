# The refusal at 186 ms discarded verdicts that would have arrived in time

**Found by** the independent tester of the fixes, a model.

**Symptom.** The aggregators are near each other, and the querier has a round-trip time of 92 ms to them. All of 100 queries get a provisional refusal after about
186 ms. Release 0.4.0 gave 93 incomplete verdicts, at a median of 192 ms.

**Cause.** `QueryState::get_refusal_time` assumes that a first share comes well before the last, but the shares of near aggregators arrive together.
`Submission::update_coordinator` can plan the opening with a margin under `REFUSAL_MARGIN`, so the gateway refuses before the time for which it has planned the answer.

**Introduced by** 7b36c87, the fix of [late refusals](refusal-at-the-deadline-is-late.md).

**Fix.** A query is not refused until 10 ms after its planned opening, or at the deadline if that is earlier. The plan includes a lasting rise of the coordinator's
round trip, which the baseline follows only after 8 to 16 s. With a wait of 8 ms and without that rise, a busy machine still gave only 15 to 18 verdicts of 100.

**Cost.** No margin serves both there. With under 40 ms of spare time, or just after a round trip has risen by over 23 ms, a refusal can leave as late as 196 ms.
The alternative is to refuse every query of that member. All other refusals keep their margin.

**Test.** `a_querier_with_slow_links_gets_the_verdicts_that_can_arrive_in_time` in the simulator. It lost 368 of 420 queries before the fix.
`known_issue_a_querier_with_slow_links_is_refused_with_a_margin` shows the cost, and is expected to fail.
