# An idle coordinator reported a resumed member as late for ever

**Found by** a run of the console's tests, which failed now and then.

**How it showed.** Three of six members were paused for under a second during a query. After they resumed, the
coordinator's status and console said that every member's queries are refused, for as long as it coordinated no other
query. Its maintenance advice used the same forecast. The queries themselves were answered.

**Cause.** The fix for [members that stay slow](bug-slow-member-not-covered.md) made the forecast judge a member by the delay of
its last answer. A member that resumes answers its backlog, so that delay is the length of the pause, and only another
batch replaced it. After a pause beyond the link timeout, a ping usually removes the request before its answer arrives,
which is why the tests passed on most runs.

**Fix.** A ping discards a delay that is older than 5 s.

**Cost.** A coordinator with less than one query in 5 s forecasts a member with slow scoring as live between queries.
Which members a batch covers in advance is unchanged.

**Test.** `a_paused_member_does_not_stay_stalled_at_an_idle_coordinator` in the protocol's `responders.rs` fails without
the fix. On processes, the status said `refused` for all 20 s that it was read, and now does so for 5 s.
