# A slow member makes gateways prefer a coordinator that is too far

**Found by** the independent tester of the routing fixes, a model. **Open;** no fix has been tried.

**How it shows.** With 6 members and 3 aggregators, all links to one aggregator and all links of one member get 150 ms. Then 134 of 142 queries are refused. Either fault alone causes none.

**Cause, from reading.** Reach is relative to a coordinator's other members, so the slow aggregator reaches 6 and the others 5. They announce `reaches_fewer_members`, which
`Route::get_rank` puts before the time, even if that exceeds the deadline. Before routing followed slow links, the outage began after 10 to 14 s; now it begins at once.

**A fix to try** ranks routes that cannot meet the deadline last. Related: if each aggregator is slow to another pair of members, 30 to 50% of queries are refused.

**Test.** `slow_member_selects_distant_coordinator.py`.
