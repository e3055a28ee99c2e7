# The review did not name a lone leaver if others joined

**Found by** an independent tester of the operator's tools, a model.

**Symptom.** One version removed a member and added two, as the warning and the manual advised. Two complete verdicts differed by the leaver's levels, without a warning.

**Cause.** The analysis took a newcomer's level as unknown. Every querier knows that it starts at 0.

**Fix.** `manifest assemble` names a lone leaver whoever joins. The search for isolated members also runs without the newcomers, both in the review and where
a coordinator decides whether to omit former units. The exposure itself [cannot be avoided](member-change-isolates-mate.md) with exact sums.

**Test.** `the_review_of_a_change_names_exactly_the_members_that_it_exposes`. Its model had the same mistake, and now also solves the system with the newcomers' levels known.
