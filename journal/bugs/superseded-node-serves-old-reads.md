# An old node served reads after it had learnt of a new history

This is the state of release 0.5.0. [The fence](../design/fence.md) has since replaced it.

**Found by** an independent tester of the fixes, a model.

**How it showed.** A member's old node was cut off from committee 0, and a new node started a history and saved a report. The old node learnt of that from committee 1,
but gave 404 for the report, and 200 for an export without it.

**Cause.** [One aggregator's witness](abandoned-group-answers-live.md) of a later history stopped only lookups.

**Fix.** The store keeps the highest history number that any aggregator has reported. While that exceeds its own, a read needs `unverified=true` until a majority of committee 0
has confirmed the node's history. An isolation alone still stops no read.

**Cost.** At such a node, a revocation is provisional too.

**Limit.** An old node that reaches no aggregator cannot learn of the new history, and serves reads.

**Tests.** `witness_of_a_later_history_at_one_aggregator_stops_verified_reads` and `witness_of_a_later_history_stops_verified_reads_of_a_restarted_node`.

## What its tester found

The independent tester of this fix, a model, found two cases. Both are open, and no fix was tried. Only the second has a script in `tests/known_issues`.
The first one's often failed its set-up, because the new node had not opened all connections before the partition. Waiting for them timed out in 5 of 6 runs, for an untraced reason.

- `restart_forgets_later_history`: `max_reported_number` is only in memory. An old node that restarts without any aggregator serves reads again.
- `stale_history_number_blocks_reads`, a regression: that number never falls. After a member and committee 0 have lost their disks, another committee still reports the former history,
  so a current node refuses verified reads whenever it is isolated. The fix stays, because a wrong read is worse.
