# Reverting a lower cohort size stopped all queries

**Found by** an independent tester of membership changes, a model, in 0.4.0.

**Symptom.** With five members, the cohort size went from 2 to 1 without approval, and back to 2. Every member said that the cohorts were regrouped and
did not score, and `manifest assemble` had named nobody.

**Cause.** A draft derived its cohorts from the previous version, but a node expected them to follow in one step from its last approved one. Two
changes of members under an unapproved lower k failed likewise. Nodes, `assemble` and `accept` each had their own comparison.

**Fix.** A draft that raises the size back to an earlier one continues that version's cohorts. One function, `list_unapproved_versions`,
walks the whole chain for all three callers. It accepts cohorts that continue any chain of regular steps, and keeps asking for approval while
they stem from an unapproved regrouping. `assemble` cannot know who has approved what, so it also names those for whom the version is weaker
if they have not approved the previous one.

**Test.** `a_revert_needs_no_approval_whatever_lies_between` and `a_regrouping_needs_approval_in_every_version_that_continues_it` in
`crates/manifest/tests/declarations.rs`.

**A regression, and its fix.** At first any raise continued the last version with at least that size. The independent tester of the fix, a model, found that
sizes 4, 2 and 3 then gave cohorts of 4, which nodes of 0.4.0 took for a regrouping. Only an exact revert restores cohorts now
(`a_size_that_reverts_nothing_continues_the_previous_cohorts`). Nodes of 0.4.0 that had approved the lower size must still approve that, which `assemble` says.
