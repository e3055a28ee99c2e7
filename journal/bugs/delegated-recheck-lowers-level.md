# A follower's recheck restored a polling service's fallback level

**Found by** an independent tester of scoring, a model, by reading the [takeover of rechecks](rechecks-have-no-takeover.md).

**Symptom.** The leader's instance polled a case, raised its level from 2 to 4, and failed. The level fell to 2 again, until a recheck after the next poll of a follower's instance.

**Cause.** A follower committed whatever its instance said, although instances poll at different times.

**Fix.** Each node remembers the levels that rechecks have raised (`superseded_levels.rs`). A follower's recheck does not restore one, unless its instance has meanwhile given another.

Letting followers only raise levels would keep a fallback level that is above the case's. Protecting every change, or restricting the leader too, could keep the level of an instance that has restarted without its cases.

**What stays open.** A sweep, or a new leader, commits the level of an instance that has not polled. That is part of the [known issue](polling-scorer.md).

The independent tester of this fix, a model, found that a follower also does so after a second report or a rescoring, because both clear the token's record.
No fix was attempted. A record that outlives them could block a correct decrease much later, and would keep an outdated mark that the instance is current.
`known_issue_delegated_recheck_restores_the_fallback_level_after_a_second_report` is expected to fail.

**Cost.** Up to 5 MB for each node. If a level really returns to its earlier value while the leader's instance is down, and no follower saw the higher one, it waits for that instance or a sweep.

**Tests.** `delegated_recheck_does_not_restore_a_superseded_level`, and the unit tests of `superseded_levels.rs`.
