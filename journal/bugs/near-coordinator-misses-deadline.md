# A gateway prefers a near coordinator that cannot meet the deadline

**Found by** the independent tester of the routing fixes, a model.

**How it shows.** One member is slow to two of three aggregators. The third is near the gateway, but slow to its peers or to the other members. Only 1 to 12 of about 95 queries get a verdict.

**Cause.** The two announce that they reach fewer members, and the reach decides unless the gateway's own round trip exceeds 77.5 ms.

**Attempt.** [Ranking by the whole path's time](slow-member-selects-distant-coordinator.md) removed most of these cases. But that estimate is an upper bound, so gateways then
[preferred a coordinator without k members](near-coordinator-lacks-members.md) on ordinary links. That takes one fault instead of two, so the rule was narrowed.

**First fix.** [Routing by outcome](../design/routing-by-outcome.md). It still lost three queries at each gateway and a trial every 2 to 16 s: 6 of 258 in one run. The test required only half of the verdicts.

**Second fix.** A *lower* bound cannot misjudge an ordinary link. Hop 3, the prepare's round trip to a quorum and the opening take that long even with cached tokens and members that answer at once. A coordinator
for which they exceed the deadline now ranks below those that reach fewer members. No estimate had included the prepare.

**Tests.** `a_coordinator_that_reaches_more_members_is_preferred_unless_its_ballot_outlasts_the_deadline`, and a script that required 99% of the verdicts.
It got 246 of 252 without the second fix, and all of 255 and 261 in two runs with it. [A test in virtual time](routing-test-ran-on-real-time.md) has replaced it.
