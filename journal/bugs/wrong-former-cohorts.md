# A coordinator could omit the wrong former mates of a stopped member

**Found by** a reviewer of recent fixes, a model, by reading. It was shown in a unit test, not on real processes.

**Symptom.** A member approved a regrouping and stopped, and the cohort size was then lowered to 1. A coordinator that had missed the approval omitted
the member's mate from before the regrouping, and counted the later one. Its sums thus split the cohort that the member had approved.

**Cause.** Several versions can have the settings of a member's minimum. The coordinator kept the cohorts of only the first, or of the last with a ping.

**Fix.** It omits the mates of each version that may be the last approved one.

**Cost.** While that is ambiguous, verdicts omit more members, which can take them below k.

**Test.** `the_cohorts_of_each_version_that_may_be_the_last_approved_one_apply`.

**Still open.** If the regrouping is reverted instead, a coordinator that has only pings from before it covers the member under the restored cohorts, which the member
approved only before the regrouping. A member that withheld its approval leaves the same evidence, and a revert must restore its cover. Telling them apart needs a
[minimum that names its version](aggregator-forgets-approval.md). `known_issue_an_aggregator_that_missed_an_approved_regrouping_covers_under_its_revert` is expected to fail.
