# The followers of an abandoned site kept answering

This is the state of release 0.5.0. [The fence](../design/fence.md) has since replaced it.

**Found by** an independent tester, a model.

**How it showed.** A member's site lost its link, and its operator restored a backup on other machines. When the link returned, the old
followers counted live without end, and complete verdicts lacked acknowledged reports.

**Cause.** A run read the witness only at its start and as a leader. Only the old leader learned of the new history.

**Fix.** Every node reads the witness every 2 s, and checks again if it is of a later history. That alone leaves the first moments after a
partition wrong. So a node that has had no link to any aggregator for 3 s answers no lookup until a check that started afterwards has passed.

A lease on the witness itself was rejected: an outage of committee 0 would then stop the queries of every other committee.

**Cost.** After such an isolation a node needs a majority of committee 0, like one that starts.

**Second pass.** Old nodes that reach only a minority of the aggregators are not isolated, and cannot read the witness. Their stores kept giving levels, although with one of three aggregators no run showed a wrong verdict. One relay's
signed minimum of a later history now ends their lookups too.

**Third pass.** Old nodes that reached no relay, but another committee, kept answering there: on processes, 14 and 24 of 40 verdicts were complete and wrong. Every aggregator node reads the minimums,
so one of another committee now sends each member node its signed minimum, once per connection and epoch. None of 80 verdicts was then wrong. Release 0.4.0 ignores that message.

**Tests.** `witness_of_a_later_history_at_one_aggregator_stops_lookups_until_a_majority_answers`, `one_relay_shows_the_epoch_of_the_witness_without_completing_a_read`,
`every_node_falls_behind_once_other_machines_have_started_a_history`, `isolated_node_answers_no_lookup_until_it_has_read_the_witness_again`,
`another_committee_shows_a_later_epoch_to_a_node_that_reaches_no_relay`.

## What stays open

If that other committee is cut off from committee 0 too, no message can tell the old nodes of the new history. They see the same as in an outage of committee 0, in which they must answer.
Only the rejected lease would stop them. `known_issue_abandoned_node_that_reaches_only_other_committees_stops_answering` is expected to fail.
