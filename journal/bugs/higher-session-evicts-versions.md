# Versions of a lost term kept a restored member uncovered

**Found by** an independent tester, a model, who followed a lead from reading the code.

**Symptom.** A member published versions that its slow holders never confirmed, and was then restored from a snapshot of an earlier term. It stayed withdrawn.

**Cause.** Holders keep the five highest stamps, so they evicted each new version without a receipt. Only a relay's minimum made an owner raise its epoch,
and the lost term had stored none.

**Fix.** A holder that has a higher session answers with a receipt that lists the version itself as missing. The owner raises its epoch by one if two holders
do so, or one while no version is confirmed. The receipt names no session, because a holder could then push the epoch to its limit.

The tester's steps no longer reach this state: a session without a confirmed version now stores a withdrawal after 2 s, which makes the snapshot count as
behind. Shorter sessions still can.

**Cost.** An owner of release 0.4.0 takes such a receipt for no confirmation, and stays uncovered.

**Test.** `restored_owner_is_covered_although_holders_have_versions_of_a_lost_term` in crates/publishing/tests/simulation.
