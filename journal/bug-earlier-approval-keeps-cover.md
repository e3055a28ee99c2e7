# An earlier approval kept a member covered under a version that it had not approved

**Found** as a lead, and confirmed by unit tests of the coordinator.

**Symptom.** A lower cohort size or k was approved, reverted, and lowered again while a member was down. The member stayed covered.

**Cause.** A minimum states the approved settings but no version, and the coordinator compared only the settings.

**Fix.** A minimum proves the approval of only the first version with its settings. Under a later version that lowers one, the cover needs a ready ping.

**Cost.** Pings are not stored. After an aggregator's restart, a member that did approve the repeated change is uncovered there while it is down.
The known issue `aggregator_forgets_approval` shows that. A minimum that names its version would end it, but is a new format.

**Tests.** `a_cohort_size_that_is_lowered_again_suspends_the_cover` and `min_responders_that_is_lowered_again_suspends_the_cover`.
