# A gateway prefers a near coordinator that cannot meet the deadline

**Found by** the independent tester of the routing fixes, a model.

**How it shows.** One member is slow to two of three aggregators. The third is near the gateway, but slow to its peers or to the other members. Only 1 to 12 of about 95 queries get a verdict.

**Cause.** The two announce that they reach fewer members, and the reach decides unless the gateway's own round trip exceeds 77.5 ms.

**Attempt.** [Ranking by the whole path's time](slow-member-selects-distant-coordinator.md) removed most of these cases. But that estimate is an upper bound, so gateways then
[preferred a coordinator without k members](near-coordinator-lacks-members.md) on ordinary links. That takes one fault instead of two, so the rule was narrowed.

**Fix.** [Routing by outcome](../design/routing-by-outcome.md).

**Test.** `near_coordinator_misses_deadline.py`.
