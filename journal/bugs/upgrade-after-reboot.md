# A member that had once rebooted under 0.4.0 was left out after its upgrade

**Found by** the independent tester of the fixes to time and scoring, a model. It was a regression of [the refusal to guess the time](guessed-time.md).

**Symptom.** With right clocks, no upgraded node became ready until `nilhaven confirm-time`.

**Cause.** Release 0.4.0 keeps a gap in the observed time for ever, and records no aggregator's start, so nothing could close it.

**Fix.** A gap in a file without `aggregator_starts` ends at the agreed time, once the siblings have been asked and the node's own clock agrees. That release already expired reports by that time.

**Cost.** For such a member the upgrade is like a [first start](clocks-ahead-at-first-start.md): it trusts the wall clocks once.

**Test.** `only_a_gap_from_release_0_4_0_is_closed_by_wall_clocks_that_agree`.
