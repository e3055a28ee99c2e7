# A node that had just started answered a valid query with 503

**Found by** the project's promise check.

**How it showed.** Until a node had confirmed its tokens, a query got 503, which is neither a verdict nor a refusal, if the node's own table lacked its token.

**Cause.** Only a token in that table got the provisional refusal, although the table may be old or empty.

**Fix.** Every query whose token cannot be checked gets the refusal. The node reads no identifier and runs nothing for it.

**Cost.** During that time, a caller with an invalid token learns k from the refusal, and counts in the refusal metrics.

**Test.** `unconfirmed_tokens.rs` in the end-to-end tests, which expected the 503 before.
