# Two lost disks need an operator while the third node rejoins

**Found by** the [simulated store](../design/store-simulation.md), with seed 175 of its first version.

**How it showed.** In a group of three, a node with an intact disk rejoined after a pause. 80 ms later the other two stopped, and they returned on old disks. The group was behind.

**Cause.** The leader sends [write copies](../design/node-replacement.md) to any learner, and they can be synced before the learner's log is. The writes that had waited for the third node were acknowledged by their copies, and got a witness.
No remaining log had that witness. The manual describes this for the receiver of a snapshot, but it holds for every start of a node, until its log has caught up.

**Effect.** No report is lost, and no answer is wrong: `accept-loss` commits the copies first. But the member does not count until an operator runs it, and an approval or a pruning from that moment has no copy.

**Open.** Copies only after a second as a learner would shorten the window, and not close it. A founder could instead append its copies to its log, if the witness is among them.
The simulation counts a disk with write copies as bad. That is narrower than the fault model, so this case has its own test.

**Test.** `known_issue_intact_node_replaces_two_disks_that_are_lost_while_it_rejoins`.
Its first version showed the issue with 1 of 24 seeds. The node could become a voter before the test delayed its syncs, and the save then timed out, as it must. A partition until the delay is set gave 17 of 100:
the write could arrive in the node's first append, and be applied before its sync. The test now also waits for that append before it saves, and shows the issue with 200 of 200 seeds.
