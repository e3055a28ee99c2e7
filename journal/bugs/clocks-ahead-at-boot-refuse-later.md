# Clocks that booted ahead made a member refuse queries for up to an hour

**Found by** the independent tester of the operator's tools, a model. It was a regression, and in no release.

**Symptom.** The aggregators and a member's nodes lose power, and boot with clocks that are ahead for 5 s. With an error of 10 minutes, that member refused new queries for 10 minutes. With 6 hours, it did so for an hour, 5 hours later.

**Cause.** Each acceptor has its own restart. A node that sighted one after it had heard a majority of the new runs dated it by the clock at that moment, and saved the range as if a monotonic clock had dated it. No step back lowered it.

**Fix.** Such a restart is dated like one whose earlier runs the node has never heard, so its range falls with the clocks. That deletes the separate rule.

**Test.** `restart_that_a_node_sights_late_under_clocks_that_are_ahead_makes_no_future_id_suspect`, which failed without the fix. Four of the tester's sequences then passed on real processes, once each.

**Cost.** If the clocks were right and then step back, that range falls too, as it already did for the first sighting.

## What remains

A node that has *saved its record* under clocks that were ahead, and is down during a reboot of most aggregators, suspects one retention period of IDs before that wrong time. It refuses new queries while the right time passes through them.
No fix keeps P7: its inputs are the same if the saved time was right, it has answered those IDs, and the clocks have booted behind on old disks. Release 0.6.0 serves in both histories.
`known_issue_a_record_that_was_saved_under_clocks_that_were_ahead_refuses_new_ids_until_that_time` is expected to fail.

### The attempt for a clean stop

Since [no record is trusted across such a reboot](cold-restore-answers-again.md), that holds after every clean stop too. The tester of that fix, a model, proposed that a final record should make only the range that falls with the clocks suspect.
It was built, and rejected, because it gives a second answer:

1. All nodes stop, and their volumes are copied. Query IDs from just before that stop then get their first answers.
2. All volumes return to the copies, and the aggregators reboot with clocks that are 10 minutes behind for 8 s. The range ends at that wrong time.
3. After the correction, IDs that were `suspicious` get a final `clear`.

| on real processes | with the prototype | without it |
|---|---|---|
| a second answer after those steps | 1 of 3 runs | 0 of 3 |
| refusals after a clean stop under clocks that were ahead | 3 of 4 runs | 2 of 2, and 1 of 5 before the fix of the restore |

The runs probably differ because a node whose sibling stops first marks its positions as outdated, which the prototype leaves as it was. With one node the result is certain, and both histories have the same inputs:
the prototype fixes `known_issue_a_clean_stop_under_clocks_that_were_ahead_refuses_new_ids_until_that_time`, and fails `final_record_from_a_snapshot_reopens_no_id_of_its_time_after_clocks_that_were_behind`.

A hash of the final record in `runtime_dir` could tell them apart, for a member with one node whose machine has not rebooted. It was not built.
