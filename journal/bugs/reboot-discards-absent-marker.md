# After a peer's reboot, an absent aggregator needed an attestation

**Found by** an independent tester of the recovery fixes, a model, by reading.

**How it showed.** In the simulator, two of five aggregators were down. A third restarted, and a fourth rebooted and was attested. When the third stopped and an absent node returned, its intact marker
did not count. The committee refused queries until `nilhaven attest`, or until another node returned.

**Cause.** A rebooted node assumed that any node may have introduced the epoch on its disk. Without a quorum of voting peers, it kept that assumption as a known recovery of each absent node.

**Failed attempt.** The assumption ended with the first recovery, as it did [after an upgrade](upgrade-stops-healthy-voter.md). That ended the outage, but let a replaced process form a quorum
that lacked a chosen value, if the rebooted node was the only source of an attested copy.

**Fix.** The log's metadata has the epoch of each node's last recovery, and a source syncs it before it replies. A rebooted node therefore assumes nothing.

**Cost.** Version 4 of the decision log. An earlier log takes the epochs from its marker. If it has none at its first start, the assumption is made once more.

**Tests.** `node_that_was_down_during_a_restart_and_a_reboot_needs_no_attestation`, `rebooted_nodes_do_not_count_a_marker_that_was_left_on_another_machine`,
`marker_of_release_0_6_0_supplies_the_recovery_epochs_while_it_is_intact`, `version_3_fixture_is_readable`.
