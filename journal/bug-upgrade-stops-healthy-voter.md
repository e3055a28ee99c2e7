# The upgrade from 0.4.0 can make a healthy aggregator discard its marker (open)

**Found by** the independent tester of the fixes, a model.

**Symptom.** One of three aggregators is upgraded and then partitioned, while the other two are upgraded in turn. If one of those then stops and the partition
ends, no query gets a verdict until an operator runs `nilhaven attest` or the third node returns. The same restarts pass within either release.

**Cause.** A marker of 0.4.0 has no `recovery_epochs`, so `Attestor::new` assumes that any node may have introduced the disk's epoch. A node that never hears
a quorum of voting peers keeps that assumption, and objects to the healthy node.

**Introduced by** the fix of [a replaced aggregator's votes](bug-replaced-aggregator-votes.md). Its correction, c878514, covers only markers that the new release wrote.

**Possible fix.** None is known for the code. An upgrade avoids the bug if every node of the committee is ready before each restart.

**Test.** `upgrade_stops_healthy_voter` in `tests/known_issues`, which is expected to fail.
