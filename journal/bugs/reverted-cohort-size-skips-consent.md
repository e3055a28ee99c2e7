# A reverted cohort size skipped the consent to an addition

**Found by** the independent tester of privacy, a model.

**How it showed.** `--add X --cohort-size 1` and then `--cohort-size 2` gave the cohorts of a plain addition with only the newcomer's consent, and exposed two more members.
And in 3 of 15 random histories, the review of a new cohort size omitted a member that it let a querier isolate for the first time.

**Cause.** The need for consent compared a version with the previous one, but a revert continues the cohorts of an older one. The review assumed that newcomers have no reports at first,
and took what follows from that as known already, although it is not if they have some.

| option | result |
|---|---|
| Refuse `--add` with a lower size | Lowering, adding and reverting in three versions does the same. Not built. |
| Ask at the addition for whomever a later revert would expose | After a permanent reduction, every addition would need consents to a revert that never comes. Not built. |
| **Compare with the version whose cohorts are continued** | One rule covers any number of versions in between, and staged members too. |

**Fix.** `Manifest::adds_to_cohorts` is that rule. A member that refuses or is absent cannot block the return to the safer size, because a revert that removes the newcomers needs no consent.
The review names whoever is exposed under either assumption about newcomers.

**Cost.** Such a revert needs a command at each exposed member. The review of a chain with additions takes up to twice as long.

**Tests.** `a_return_to_a_higher_cohort_size_needs_the_consents_of_the_additions_since` and `the_review_of_a_cohort_size_names_members_that_only_empty_newcomers_exposed_before`.
