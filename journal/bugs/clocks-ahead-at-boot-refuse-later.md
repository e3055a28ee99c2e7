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
