# A retry across the upgrade got 422 or 409

**Found by** the independent tester of the queries' leads, a model.

**Symptom.** Release 0.5.0 had answered requests with `{fp_81aa77c2}`, or had skipped a UDID in mixed case. Their identical retries got 422 or 409.

**Cause.** Only the current rules decided which values are valid. [That was deliberate](../design/one-canonical-form.md): under earlier rules a corrected query could match the uncorrected one.

**Fix.** If the rules of 0.5.0 accept other entries of a request, the node looks the ID up under them before it returns the problem. Only a sum in the format of 0.5.0 or earlier counts, so a corrected query of this release still conflicts.

**Cost.** Such a request with an ID takes one lookup before its 422, and gets a provisional refusal while the committee is unreachable.

**Test.** `a_retry_gets_the_answer_of_release_0_5_0_to_values_whose_validity_has_changed`.

**Release 0.6.0.** The stricter rules after it gave its retries 422 or 409 in the same way, as their developer, a model, noted. Its rules are now tried first, which can take a second lookup. Its sums have today's format, so they count only if
those rules skip no entry that is valid now: a corrected query cannot match then. `a_retry_gets_the_answer_of_release_0_6_0_to_a_value_that_is_now_invalid` shows it.
The other direction is open: `known_issue_a_retry_conflicts_if_release_0_6_0_skipped_a_value_that_is_now_valid`.
