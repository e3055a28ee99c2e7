# An activation left a dispute open for 90 days

**Found** by a model that tried release 0.6.0 as a new user: a member was down during an activation, and the disputes that it got afterwards stayed `open`.

**Cause.** That member may not vote, since two counts over different members would reveal a newcomer's flag. It sent nothing, so the disputer waited.

**Fix.** It sends a random vote. Relays cannot tell that from another, and the sum is uniformly random. A disputer whose shares give no count, after a change of members, shows `cancelled`. Cancelling at every change would have lost the counts that are still possible.

**Test.** `abstention_ends_the_collection_without_a_count` and `member_does_not_vote_on_a_dispute_that_arrives_after_a_join_and_omits_the_newcomer`.
