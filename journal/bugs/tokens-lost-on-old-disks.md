# Old disks erased newer API tokens

**Found by** three independent testers, of recorded histories, of the clients and of the operator's tools, all models.

**How it showed.** After a start from old snapshots, every later token got 401 and was deleted from `api-tokens.json`. Revoking one gave
404 and had no effect, and a token that was created meanwhile vanished when a real directory returned.

**Cause.** A node took any active token that the leader's table lacked for one of an abandoned history, even if that table was the old one.
Token changes also skipped the history check.

**Fix.** Such tokens are dropped only if the store is current and has replaced a history; no other store can have lost a revocation.
Otherwise they are committed, and `accept-loss` commits them first. While such a store is unverified, they get 503. A creation needs a
current store. After an accepted loss it also waits for its witness, or else disks that lack only that token would pass as current.
A revocation takes effect in every state, but a store that may be old answers 503. The first version acknowledged it, since every history
inherits it from the nodes' files. A second tester, a model, showed that the real volumes replace those files too.

A node also took an unreadable `api-tokens.json` for an empty one, and then overwrote it. It now refuses to start.

**Cost.** No token is created while the store is unverified or behind, and `GET /v1/token-backup` gives 503 while it is behind.

**Tests.** `old_disks_inherit_the_newer_tokens_of_the_nodes_and_none_of_an_abandoned_history`,
`group_that_is_unverified_or_behind_acknowledges_no_write`, `node_with_an_unreadable_token_file_does_not_start`,
`revocation_in_a_store_that_is_behind_takes_effect_without_an_acknowledgement`.
