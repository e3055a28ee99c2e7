# An idle coordinator reported a resumed member as late for ever

**Found by** a run of the console's tests, which failed now and then.

**How it showed.** Three of six members were paused for under a second during a query. After they resumed, the
coordinator's status and console said that every member's queries are refused, for as long as it coordinated no other
query. Its maintenance advice used the same forecast. The queries themselves were answered.

**Cause.** The fix for [members that stay slow](slow-member-not-covered.md) made the forecast judge a member by the delay of
its last answer. A member that resumes answers its backlog, so that delay is the length of the pause, and only another
batch replaced it. After a pause beyond the link timeout, a ping usually removes the request before its answer arrives,
which is why the tests passed on most runs.

**First fix, and its bug.** A ping discarded a delay that was older than 5 s. The independent tester of the core, a model, then found that the advice
sometimes said `safe` beside a slow member at 1 query/s. After that stop, one querier had no complete verdict. A coordinator without a recent query knew of no delay,
and the advice is that of a majority.

**Fix.** A coordinator without a batch for 5 s sends an empty one to every ready member node each second. Nodes of release 0.4.0 answer it too. Keeping only a delay that
two batches have shown was rejected on paper: a coordinator without queries would learn of neither its start nor its end.
Starting after 1 s passed the simulator's timing tests on one commit, and missed three of their limits on a later one; the cause was not traced.

**Cost.** One small request a second from each idle coordinator to each member node. An empty batch does not show a delay that grows with the number of tokens.
The advice can be 5 s late. It can still miss a delay of over 1.3 s while each coordinator gets a query every 1.3 to 5 s.

**Tests.** `testing/simulator/tests/traces/forecasts.rs`.

**A second attempt** to start after 1 s was not kept. It fixed the case of a member that became slow after a query, and the simulator's load tests passed.
But an expected failure among the timing tests, on the high load's regression limit, no longer failed as it should, and the cause was again not traced. The test of sparse queries
failed already at 400 ms, because its member is slow only just after a query, and so answered the earlier probes promptly. That test needs a lasting delay before another attempt.
