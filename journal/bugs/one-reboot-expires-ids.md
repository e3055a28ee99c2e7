# One aggregator's reboot can count as a power cut (open)

**Found by** the independent tester of random histories, a model. Release 0.6.0 does not have it.

**Symptom.** One aggregator of three is down. A member's node is killed, returns and serves. A second aggregator stops, and the first returns after a reboot and is attested.
That member's unanswered IDs from before the node's restart then get 410. Answered IDs are not affected.

The fix for siblings then widened it, as the independent tester of the last history check, a model, showed: a node that is stopped cleanly, or restarted, is enough, and IDs from after its return get 410 too.
Any end of a sibling's link now outdates all positions. That fix was kept, since it ends a second answer.

**Cause.** After [a crash](crash-forgets-last-answer.md), a node's saved position of each aggregator counts as outdated until it hears that run again, which it never does of one that is down.
One source with a current position is too few, and an operator's attestation does not count as a marker.

**Not fixed.** No fix was tried. The record could name the runs that were disconnected when it was saved, whose positions a crash cannot outdate. The node would then have to save it again before it uses such a run.

**Test.** `known_issue_one_attested_reboot_expires_the_ids_of_a_member_node_that_crashed_meanwhile`, which is expected to fail.
