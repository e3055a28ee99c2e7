# Nodes that had never held a report counted as lost disks

**Found by** an independent tester of the operator's tools, a model.

**How it showed.** A group refused to start because "reports may be lost": with one corrupt disk while it grew from 3 to 5, and when the only
real directory restarted while the others fetched its contents.

**Cause.** `is_loss_possible` counted every empty or quarantined disk.

**Fix.** It counts only the voters of the highest undamaged log, or every node if there is none. If that log is old, the witness shows the loss.

**Cost.** None.

**Test.** `only_the_disks_of_admitted_nodes_can_have_lost_reports`.
