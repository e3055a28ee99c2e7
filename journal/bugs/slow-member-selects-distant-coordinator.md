# A slow member made gateways prefer a coordinator that is too far

**Found by** the independent tester of the routing fixes, a model.

**How it showed.** With 6 members and 3 aggregators, all links to one aggregator and all links of one member got 150 ms. Then 134 of 142 queries were refused. Either fault alone caused none.

**Cause.** Reach is relative to a coordinator's other members, so the slow aggregator reached 6 and the others 5. They announced `reaches_fewer_members`, which
`Route::get_rank` put before the time, even if that exceeded the deadline.

**Fix.** A route ranks below those that reach fewer members if its links are too slow for the deadline, and over 50 ms slower than another's. The second condition
keeps the reach decisive for a querier that is far from every coordinator. The tester's script then got 820 verdicts of 820.

**Failed attempt.** The route's expected time is no measure for this. A gateway's baseline follows a slow link one ping before the coordinator's status does, which lost
half a second of queries. It also takes half of a round trip for the submission, although a delay can be in one direction. `Route::link_time` therefore uses the recent round trip, whole.

**Test.** `slow_members_do_not_make_gateways_prefer_a_slow_aggregator` in the simulator. Up to 91% of its queries had no verdict before.

**Cost.** A coordinator with a round trip of 78 to 100 ms is avoided even if it is the only one that reaches an uncovered member, although it could just answer in time.
At first this [began at 39 ms](near-coordinator-lacks-members.md).
