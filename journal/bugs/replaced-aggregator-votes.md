# A replaced aggregator's old process still voted

**Found by** an independent tester of the query path, a model. A partitioned machine was replaced, and returned with its process running.
It promised without its replacement's votes, and 23 and 27 of 60 retries got another final verdict.

**Cause.** Only a start led to a recovery, and an acceptor entered any higher epoch that a ballot named.

| option | result |
|---|---|
| promises and shares name the acceptor's recovery epoch, and their receivers discard old ones | rejected on paper: the old process still releases shares, gateways need the epochs, and nodes of 0.4.0 would count its votes |
| recover again after any long isolation | rejected on paper: it relies on timing, and a pause is not seen |
| an acceptor asks a quorum before it enters an epoch | chosen. It uses the first round of a recovery, which 0.4.0 answers too |

**Fix.** See "Two processes of one node" in `docs/protocol.md`. Three further rules close the other paths:

- A source refuses to sync an epoch that another process of the node has read or introduced there. Otherwise two concurrent recoveries could give both the same epoch.
- A recovery tells a superseded source to stop voting, and a handover skips it.
- After a start, an acceptor assumes that any node may have introduced its disk's epoch. It now drops that assumption once it has recovered from a voting quorum.
  Otherwise a node that had missed two restarts of its peers would seem superseded.

The first version failed four scripted traces: nodes that were no source learned an epoch too late to check it. An epoch is now announced as soon as it
is usable, and one that is named during a recovery is checked at its end.

The version that landed first had a regression, found by an independent tester of the fixes, a model. Without a voting quorum the assumption stayed. With one of three nodes
down, a missed rolling restart or a second crash during a recovery then stopped a healthy voter until an operator attested it. The marker now keeps each node's last recovery
epoch, so only a start without an intact marker assumes anything.

**Cost.** One round trip after each recovery, in which a query may wait. A node that reaches fewer than t − 1 peers cannot enter a new epoch.
A node that missed an epoch recovers again, and may need an attestation, if most of the others then reboot or run 0.4.0. Two running processes take turns to recover.
A replaced majority that still runs [forms a quorum by itself](unnoticed-loss-of-values.md), and an old process of release 0.4.0 makes no check.

**Tests.** `replaced_process_votes_only_after_it_has_recovered_the_replacements_values`, `replaced_process_is_no_source_of_a_recovery`,
`source_refuses_an_epoch_that_another_process_of_the_node_may_enter`, `node_that_has_missed_restarts_of_its_peers_votes_without_a_recovery`,
`voter_that_has_missed_attested_recoveries_completes_a_quorum`, `crash_before_the_voters_have_checked_a_new_epoch_stops_none_of_them`.
