# On an old disk without aggregators, a revoked token could attest it or approve a manifest

**Found by** the developer of [the fix for the store's routes](revoked-token-on-isolated-old-disks.md), a model, who left these two for ending an outage.

**Cause.** They trusted the tokens on the node's own disk, or its group's.

**Fix.** With an API token, both wait up to 3 s for a read of the fence, unless the marker shows an intact disk, and then check the token again. That read needs no store.
Little is lost: until it, a store that was attested after a reboot serves no API token anyway.

**Cost.** After a reboot of everything, the aggregators must be attested first. Without them, these two requests need single sign-on or `http.recovery_token`.

**Tests.** `token_that_may_be_revoked_neither_attests_nor_approves_a_manifest`, and `older_disks_accept_no_token_for_the_store_until_a_read_of_the_fence`.
