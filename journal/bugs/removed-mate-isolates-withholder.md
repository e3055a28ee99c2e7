# A member that withheld its approval was isolated once its former mate had left

**Found by** an independent tester of the operator's tools, a model.

**Symptom.** A member never approved a cohort size of 1, its mate left with another member, and the size was reverted. Verdicts from before and after
the revert differed by its levels, and no warning named it.

**Cause.** Coordinators omitted its former unit, of which only it remained. The review compared a revert only with the version of size 1, which it does not analyze.

**Fix.** If a former unit has lost a member, coordinators also omit the unit that a revert would give the absent member. The review also compares a revert with the
version whose cohorts it restores.

**A failed attempt.** That unit alone did not suffice: a revert fills the gap with a newcomer, which is known to have no reports. Coordinators now omit
units until one has another member of the former version.

**Cost.** Verdicts omit one or more further units in that case.

**What remains.** The difference is now the sum of a unit. As with any unit, it equals the levels of one member if the others do not flag the identifier, which a querier cannot tell.
A mate that leaves alone shows its own level, and an earlier sum of the pair then gives the other. The review of the revert names both.
That is a case of the [isolation across versions](member-change-isolates-mate.md), which
`known_issue_incomplete_sums_of_two_versions_isolate_a_member_that_stays` shows.

**Tests.** `a_revert_does_not_isolate_a_withholding_member_whose_mates_have_left` and `the_review_of_a_revert_names_the_mate_of_a_member_that_has_left_alone`.
