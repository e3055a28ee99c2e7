# Reads and searches were answered from old disks

**Found by** the project's own review, as a documented limit. An independent tester, a model, reproduced it.

**How it showed.** With the aggregators down, a member on old snapshots gave 404 for a saved report, and the content of a retracted one.

**Cause.** These reads passed after 3 s without the witness if the store had any report, so that a search would need no aggregator.

**Fix.** They follow the export's rule, and take its parameter `unverified=true`. That rule trusted a marker in a group of three. A second tester, a model,
showed that two nodes on earlier machines passed it, so it now also needs all three nodes as voters.

**Cost.** While no majority of the aggregators answers, a node that has rebooted, or any restarted node of five, gives 503 without that parameter.

**Test.** `without_aggregators_a_store_is_exported_only_as_unverified`, and
`majority_that_returns_to_earlier_machines_is_behind_until_the_third_node_replaces_it`.
