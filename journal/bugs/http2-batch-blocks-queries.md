# A batch that waited for its token check blocked the queries of its HTTP/2 connection

**Found by** an independent tester of the clients, a model, in 0.4.0.

**Symptom.** At a node without a store lease, one batch of 1.4 MB delayed 39 of 40 queries on the same connection by 1 to 3 s.

**Cause.** The token check of a write waits 3 s for a lease, and ran before the body was read. hyper's stream window equals its
connection window, so the unread body held all flow-control credit.

**Fix.** The check before the body uses the node's own table, and does not wait for a known token. The check that needs the store runs
after the body, where [it is needed anyway](revoked-token-pending-body.md).

**Rejected.** A smaller stream window only raises the number of batches that it takes, and slows uploads. A larger connection window
lets a client without a valid token make the node buffer more.

**Test.** `batch_that_waits_for_the_store_leaves_the_http2_window_to_queries` in `crates/http/tests/server/authorization.rs`.

**Second pass.** A later tester, a model, showed the same delay with a token that the node's table lacks, for which the first check still waited for a lease.
It now gives 503 at once. The cost is that a node without a lease no longer holds such a write for up to 3 s, so the client repeats it
(`batch_with_a_token_that_cannot_be_checked_leaves_the_http2_window_to_queries`).
