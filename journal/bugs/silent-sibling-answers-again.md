# A sibling answers again while the node that knows is silent (open)

**Found by** the independent tester of the last history check, a model, in 3 of 3 runs of each form.

**Symptom.** A node gets a verdict, and all aggregators return without markers, on disks from under about 0.5 s before it. That node stays connected to its siblings, but is paused or reaches no aggregator.
A retry at a sibling gets another answer. If the node is killed instead, the retry gets 410.

**Cause.** Positions count as outdated only once a sibling's link has ended. A connected sibling is assumed to check the restart itself.

**Not fixed, and not yet tried.** After a restart without markers, a sibling could count as absent unless it says in time that it has checked that restart.

**Test.** `known_issue_a_node_reopens_an_id_of_a_connected_sibling_that_has_not_seen_the_restart`, which is expected to fail.
