# An entry that no node could apply would have quarantined every replica

**Found by** a model that read the code for causes of bugs. No input that triggers it is known.

**Cause.** A failed invariant in the state machine was reported as a corrupt disk. Applying is deterministic, so one defect would have moved every node's data to `quarantine/`.

**Fix.** Invalid data during an apply is `Failure::Inapplicable`. It counts as corruption only once another node has applied that entry.

**Cost.** A member of one node with such corruption keeps reopening until its operator moves the directory.

**Tests.** `entry_that_no_node_can_apply_quarantines_nothing` and `node_that_alone_cannot_apply_an_entry_fetches_a_copy`.
