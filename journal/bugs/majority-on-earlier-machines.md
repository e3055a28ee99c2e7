# A run that lost its vote never asked again

**Found by** an independent tester of crashes, a model, and by the store's model, from which the second case had then been excluded.

**How it showed.** A replaced machine ran for 5 s. Its replacement never voted again, so a member of three saved nothing. In the model, two of
three nodes returned to earlier machines with intact markers, recovered without the third, and served without acknowledged entries.

**Cause.** A run asked for admission once, and started again only under a leader of a higher generation. The old machine takes its vote in
the same generation, and a majority on earlier machines starts a lower one.

That majority cannot know of its error from its disks. It lacks the witness, however, which the model did not have. It is therefore behind, and
since [write-from-abandoned-history](write-from-abandoned-history.md) it acknowledges nothing. The third node has the witness, but never asked to join, and so never replaced it.

**Fix.** A former voter without a lease starts again whenever a leader does not count it, at most every 3 s. The model has the excluded
case again, in schedules with the witness, and fails without the witness. The schedules without it remain, because it would hide a broken rule.

The restored case showed one more effect. If nothing was acknowledged after the move, that majority passes the check, and the third
node quarantines an intact disk for its unacknowledged entries. The model counts it as a bad disk, once the leader has every acknowledged
entry, and only in a schedule in which a majority has returned with its markers. It found no violation in 40,000 schedules.

**Cost.** Two running machines with one number take the vote from each other until one is stopped.

**Tests.** `replacement_votes_again_after_the_replaced_machine_has_run`,
`majority_that_returns_to_earlier_machines_is_behind_until_the_third_node_replaces_it`,
`no_schedule_with_a_majority_on_earlier_machines_loses_an_acknowledged_entry`.
