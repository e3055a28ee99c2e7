# One person approved their own export under two names

**Found by** the independent reader of the dependencies, a model: an access token without `name_claim` is named by its `sub`, and could approve for the same person's other name. So could a renamed user.

**Cause.** Only names were compared, and only when the approval was granted.

**Fix.** The stored approver also has the `sub`, and an approval does not count for a caller with the same one. It follows the name in the same string, so no format has changed.

**What remains.** A provider that gives one person several values of `sub`, or none, and also lets the name vary.

**Test.** `user_cannot_approve_their_own_request_under_another_name`.
