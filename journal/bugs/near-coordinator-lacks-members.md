# Gateways preferred a near coordinator that was cut off from members

**Found by** the independent tester of the fixes, a model. It was a regression of [an earlier fix](slow-member-selects-distant-coordinator.md), and in no release.

**How it showed.** One aggregator had round trips of 10 ms, and four had 40 ms. With the near one cut off from 3 of 6 members and k = 4, 7 of 330 queries got a verdict.
With it cut off from one uncovered member, 206 of 222 got an incomplete `clear` for an identifier that this member had reported.

**Cause.** `Route::link_time` is an upper bound. From round trips of 39 ms it marked routes as too slow that answer in time, and that mark ranks before the reach.

**Fix.** A route gets the mark only if the gateway's round trip to its coordinator is over 77.5 ms.

**Tests.** `a_near_aggregator_that_reaches_fewer_than_k_members_is_avoided` and `a_near_aggregator_that_does_not_reach_an_uncovered_member_is_avoided` in the simulator, at 40, 50 and 60 ms.
Before the fix, 120 and 30 of their 240 queries had the expected outcome at 40 ms.

**Cost.** A gateway that is over 77.5 ms from every coordinator with full reach still prefers a near one, unless its [queries are refused](../design/routing-by-outcome.md) there. Incomplete verdicts do not move it.

**The early refusal** of [queries whose links exceed the deadline](impossible-query-refused-late.md) uses another estimate, from baselines and half of the submission's round trip.
On 14 simulated networks with round trips of up to 40 to 60 ms, each with two scoring distributions, the number of verdicts was the same with and without it.
