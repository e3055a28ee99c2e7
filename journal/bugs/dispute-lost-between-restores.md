# A dispute was never listed again if its reports returned after the store was current

**Found** by the independent tester of restores, a model: after `accept-loss` and a `restore` 5 s later, the member flagged the identifier, and its staff never got the open dispute.

**Cause.** The relays deliver open disputes again as soon as the store is current. The member evaluated its flag once, while the reports were still missing.

**Fix.** The leader evaluates the unflagged receipts again, 1,024 a second, of the notices that were opened before the last accepted loss and received after it, until they expire.
It does so apart from the exchange, whose timing must not depend on a flag. Evaluating every receipt again was rejected, since the count would then include members that first report during the review.

**Cost.** For those notices, such a member does count. That holds for all notices at a store that does not know when its history started, as after a restore by an early release.
A ballot that was frozen before the reports returned stays "not flagged"; the staff still get the dispute.

**Test.** `only_an_unflagged_notice_from_before_a_loss_is_evaluated_again`.
