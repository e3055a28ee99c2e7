# Writes were acknowledged from a history that had been replaced

**Found by** two independent testers, of recorded client histories and of the store, both models.

**How it showed.** A member's nodes started on old or empty disks while clients wrote, and one real directory returned. Every save
and retraction of the last 4 s before that got 201 or 200, and was on no node.

**Cause.** A node let writes through until it knew that it was behind, and relied on the write gate. The wait for the gate was retried
across the repair, and the gate only compares positions: the real history's higher term passed any older one.

**Fix.** `commit_operations`, which every client's write passes, takes the result of the history check that the write needs. It tests
that on each attempt, and that the entry is from the leader of the tested run. The leader asks its gate only about an entry of its own
history. The leader's own tasks append nothing until the check has a result.

The first test is on the sending node, because a request of release 0.4.0 does not say whether it is part of a restore. So nodes of both
releases serve together, and either an upgraded sender or an upgraded leader prevents the loss.

**Cost.** A node that has not read the witness refuses compactions and token creations too.

**Tests.** `group_that_is_unverified_or_behind_acknowledges_no_write`, `write_gate_passes_no_entry_of_a_replaced_history`.
