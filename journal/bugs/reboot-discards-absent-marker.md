# After a peer's reboot, an absent aggregator needs an attestation (open)

**Found by** an independent tester of the recovery fixes, a model, by reading.

**How it shows.** In the simulator, two of five aggregators are down. A third restarts, and a fourth reboots and is attested. When the third stops and an absent node returns, its intact marker
does not count. The committee refuses queries until `nilhaven attest`, or until another node returns.

**Cause.** A rebooted node assumes that any node may have introduced the epoch on its disk. Without a quorum of voting peers, it keeps that assumption as a known recovery of each absent node.

**Attempt.** The assumption ended with the first recovery, as it does [after an upgrade](upgrade-stops-healthy-voter.md). That ended the outage, but let a replaced process form a quorum
that lacked a chosen value, in `reboot_of_the_only_source_of_an_attested_copy_does_not_conceal_the_replaced_process`. That case needs an operator who attests a copied disk, against the manual.
A second answer is worse than a refusal that names its remedy, so the assumption stays.

**Test.** `known_issue_a_node_that_was_down_during_a_restart_and_a_reboot_needs_an_attestation`, which is expected to fail.
