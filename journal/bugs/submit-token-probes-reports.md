# A `submit` token listed report IDs, and confirmed their content

**Found by** the independent tester of access control, a model. A report with a time in 2999 got 422 for an unknown ID, without an audit entry, and 409 for a known one. The conflict's `field` showed whether a guessed identifier and category were right.

**Cause.** Both answers were made for retries, and used the saved report for any caller.

**Fix.** Without the scope `read`, an invalid report gets 422 unless it equals the saved one or has an ID that an import derives, and a conflict never names `confirmed_at`.
Naming it to the token that saved the report would need that token in each record.

**Cost.** With a `submit` token, repeating `nilhaven report` without `--confirmed-at`, or the console's form, gives an error that says so instead of a duplicate.

**What remains.** A valid save shows whether its ID was taken. It is audited, and creates the report otherwise.

**Test.** `submit_token_learns_nothing_from_a_guess_but_the_id_of_a_valid_report`.
