# A replaced node that resumed ran queries with a revoked token

**Found by** the independent tester of the queries' leads, a model: a member's only node was paused and replaced, and its replacement revoked a token. When it resumed, 12 and 15 of 20 queries with that token got verdicts.

**Cause.** A group of up to three assumed that no revocation is acknowledged without each node, and needed no read of the fence. A replacement of the whole group breaks that.

**Fix.** A query needs a read of the fence from the last 3 s, or a sibling that serves queries, which is how a node without aggregators forwards them. Otherwise it gets a provisional refusal.

**Cost.** One clock reading for each query, and refusals for one round trip after a pause of over 3 s in a group without a serving sibling.

**What stays.** If all nodes of a replaced group resume together, one can see a sibling serve just before its own first read of the fence.

**Test.** `query_is_refused_while_the_node_may_lack_a_revocation`.
