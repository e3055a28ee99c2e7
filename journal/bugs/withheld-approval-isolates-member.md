# The member that withheld its approval was the one whose levels every querier could compute

**Found by** an independent tester of privacy, a model, in 0.4.0. A reading of the threat model had found the second symptom.

**Symptoms.** All members but one approved a cohort size of 1, and verdicts from before and after differed by that member's levels.
A member that was down also stayed covered under regrouped cohorts.

**Cause.** Withholding an approval only made the member absent, and the others' sums opened under the new cohorts. A minimum states the
approved k and cohort size, but not the cohorts.

**Options.**

| option | outcome |
|---|---|
| members' signatures in the manifest | a new format, and one member that is down blocks the version |
| refuse every incomplete sum until all have approved | one member stops the exchange |
| apply both groupings in full | a regrouping can link all cohorts, so again one member stops the exchange |
| always omit the former units around the absent member | built first; after a regrouping of six members, one querier got only refusals although nobody was isolated |
| the same, but only under a lower size or if somebody would be isolated | chosen |

**Fix.** A coordinator leaves those members' responses out of its value, so no message changes, and acceptors of 0.4.0 vote as before. It takes a ready
node's ping, or the cohort size in the member's minimum, as evidence of approval. A member that has not approved now signs its withdrawal with the
size that it has approved. Without evidence, a member is not covered under regrouped cohorts either.

**Cost.** Verdicts omit the former mates of such a member, which can take them below k. That also applies to an absent member that did approve, at an
aggregator that [has no evidence](aggregator-forgets-approval.md) of it. A coordinator of 0.4.0 lacks the rule,
and a member of 0.4.0 signs the new size.

**Tests.** `an_absent_member_takes_its_former_mate_out_unless_it_has_approved_the_lower_size`,
`a_regrouping_suspends_the_cover_of_an_owner_that_has_not_approved_it`, and `a_member_that_withholds_its_approval_is_hidden_by_its_former_cohorts`
in the privacy model. The two end-to-end tests of approval had expected the revealing sum, and now forbid it.
