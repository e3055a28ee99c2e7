# After the loss of every volume, named tokens got 401

**Found by** a model that tried the product as a new user. Queries and `status` got 401, which hid that the store was behind, and `backup --follow` exited.

**Cause.** The hashes are only in the store, in `manifests/api-tokens.json` and in backups. A node took an unknown token for a wrong one, although its store might have lost it.

**Fix.** Unless the store is current or the fence has the token's revocation, an unknown token gets a 503 that names the cause and the remedy. Its query gets a provisional refusal, and the follower keeps trying.

**What stays open.** The token gets no verdict until a restore. No machine of the member has anything left by which to recognize it: a secret is random, and a client may choose it, so no key verifies it.
The aggregators would have to keep each token's encrypted record. The fence holds only tags of revocations, so that is a new replicated table, and it would make creating a token depend on them. It was not attempted.
Single sign-on and `config` are not affected.

**Tests.** `token_that_the_store_may_have_lost_gets_503_until_the_loss_is_accepted`. `known_issue_named_token_does_not_outlast_the_loss_of_every_volume` is expected to fail.
