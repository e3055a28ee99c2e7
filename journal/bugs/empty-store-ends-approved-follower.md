# An empty store ended an approved `backup --follow`

**Found** by an independent tester, a model, by reading: with `http.require_approval`, nodes that start without their volumes answer 403 `approval_required`. The follower exited, and stayed away when the real directories returned.

**Cause.** The approval is in the store, and the follower took every such refusal as final.

**Fix.** It retries, and prints the cause, unless the store is current both before and after a refusal. After a restore the approval is really gone, and it exits: a follower that waited for a grant would hide that no backup is written.

**Cost.** A follower without an approval exits a second later.

**Test.** `follower_ends_for_a_missing_approval_only_at_a_current_store`.
