# The upgrade from 0.4.0 made a healthy aggregator discard its marker

**Found by** the independent tester of the fixes, a model.

**Symptom.** One of three aggregators was upgraded and then partitioned, while the other two were upgraded in turn. When one of those stopped and the partition
ended, no query got a verdict until an operator ran `nilhaven attest` or the third node returned.

**Cause.** A marker of 0.4.0 has no `recovery_epochs`, so the node assumed that any node may have introduced its disk's epoch. Without a quorum of voting peers it
kept that assumption, and objected to the healthy node. The fix of [a replaced aggregator's votes](replaced-aggregator-votes.md) introduced this.

**Fix.** After an upgrade, the assumption ends with the first recovery for the nodes that are missing in it. A replacement recovers from t of the 2t − 2 other nodes, and the upgraded node's
sources are t of the same nodes. They share two, so a source other than the upgraded node knows of the replacement. The marker records no epochs until that recovery ends.

**Cost.** A copy of a disk that an operator attests recovers from only t − 1 peers. If all of those are upgraded before another node learns of it, the original is not recognized.
A node that has missed an epoch still needs an attestation if it is itself needed as a source of the upgraded node: nothing then distinguishes it from a replaced one.

**Tests.** `voter_that_has_missed_the_upgrades_of_its_peers_completes_a_quorum`, `upgraded_nodes_do_not_count_a_marker_that_was_left_on_another_machine`.

## What stays open

The upgraded node's disk and marker are the same whether the missed epoch came from the stopped peer's restart or from a replacement of the lagging node. Only the
process of 0.4.0 and the stopped peer knew which. An attempt to assume nothing after an upgrade let a chosen value be overridden in
`upgrading_nodes_do_not_recover_from_a_marker_that_was_left_on_another_machine`, so the refusal stays. The script `upgrade_stops_healthy_voter` is expected to fail.
