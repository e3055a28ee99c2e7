# A withdrawn approval became valid again

**Found by** the independent tester of access control, a model, in two ways. An export got 200 after old disks and `accept-loss`, and after a paused node resumed with the first attempt of a hedged grant.

**Cause.** Approvals were one row, read in any history and replaced in log order.

**Fix.** The row records which approvals were granted in the present generation, which loses no committed entry. A store whose history is unverified honours only those, and a new history deletes the others.
A withdrawal needs a witness, and gets 503 in a store that may be old. The row also keeps the last 256 replaced grants, and refuses one that would extend an approval again.

A revision in the request was rejected: programs for 0.6.0 send none, and all attempts of a grant already share its `expires_at`. A delayed withdrawal still ends a newer grant, which only denies access.

**Cost.** After a restore, approvals must be granted again. A deliberate second grant needs another `expires_at`.

**Tests.** `old_disks_revive_no_approval_before_or_after_an_accepted_loss` and `repeated_grant_does_not_undo_its_withdrawal`.
