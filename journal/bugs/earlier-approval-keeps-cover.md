# An earlier approval kept a member covered under a version that it had not approved

**Found** as a lead, and confirmed by unit tests of the coordinator.

**Symptom.** A lower cohort size or k was approved, reverted, and lowered again while a member was down. The member stayed covered.

**Cause.** A minimum states the approved settings but no version, and the coordinator compared only the settings.

**Fix.** A minimum proves only that one of the versions with its settings is approved. Unless a ready ping shows which, the cover must be allowed in each case.

**A failed attempt.** Taking the first such version as the approved one still covered a member under regrouped cohorts, as a search over all chains of four changes showed.

**Cost.** A member that did approve the repeated change is uncovered, while it is down, at an aggregator that has [missed its pings](aggregator-forgets-approval.md),
as after an [upgrade](upgrade-ends-cover-after-restored-k.md).

**Tests.** That search is `a_stopped_member_is_covered_only_under_versions_that_it_would_score_under`. Whole batches are in
`a_cohort_size_that_is_lowered_again_suspends_the_cover` and `min_responders_that_is_lowered_again_suspends_the_cover`.
