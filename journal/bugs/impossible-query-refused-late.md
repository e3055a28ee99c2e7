# A query that could not finish was refused only at the deadline

**Found by** a fixer of the gateway, a model, in the simulator.

**How it showed.** With a round trip of 100 to 200 ms from the querier to every aggregator, refusals left the node after 195 to 196 ms.

**Cause.** The gateway [waits for the planned opening](refusal-margin-drops-timely-verdicts.md) over long links. That plan is derived from the deadline, so it never lay beyond it.

**Fix.** The refusal keeps its 10 ms if the route's time until k members count, with the opening, ends over 8 ms after the deadline.

**What remains.** At round trips of about 80 to 100 ms, refusals still leave as late as 196 ms. At 90 ms the same links give both refusals and verdicts in the last
milliseconds. The shares are then still in flight at 186 ms, so the gateway cannot tell which query will get them.

**Test.** `a_querier_whose_links_exceed_the_deadline_is_refused_with_a_margin` in the simulator.

**Cost.** For up to a ping interval after such links become fast again, a verdict that would arrive in the last 10 ms is refused.

**A further cost,** found by the tester of this fix, a model. The estimate includes the scoring, which a decided ID does not need. With every member at a round trip of 91 ms, 5 to 10 of 60 retries
got their verdict in time, against all before. The others got provisional refusals. No new query can finish on such links, so the margin stays.

## Further attempts

Both failed. They ran in the simulator with 12 members, on four fresh seeds. A *late* refusal leaves the node after 190 ms.

| the querier's extra round trip, ms | 84 | 87 | 90 | 92 |
|---|---|---|---|---|
| unchanged: verdicts and late refusals, of 5,814 queries | 5,408; 90 | 4,337; 1,138 | 1,486; 3,689 | 704; 4,546 |
| the margin is kept unless a share has arrived | 3,262; 12 | 727; 11 | 698; 24 | 699; 15 |
| the margin is always kept | 2,171; 12 | 699; 11 | 698; 24 | 699; 15 |

The margin removes the late refusals, but up to five sixths of the verdicts with them.

| every member's extra round trip, ms | 84 | 88 | 90 | 92 |
|---|---|---|---|---|
| unchanged: verdicts of 160 retries; late refusals of 160 new queries | 160; 0 | 17; 0 | 12; 0 | 12; 7 |
| the estimate omits the scoring | 160; 140 | 160; 140 | 156; 140 | 17; 151 |

That answers the retries over a range of 4 ms, and makes the refusal of every new query with an uncached identifier late. A gateway cannot tell the two apart before the shares arrive.
`known_issue_a_querier_with_slow_links_is_refused_with_a_margin` and `known_issue_retries_are_refused_over_round_trips_of_about_90_ms` are expected to fail.
