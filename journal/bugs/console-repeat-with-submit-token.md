# The console showed an error for a repeated report with a `submit` token

**Found by** the independent tester of the clients, a model, as a lead.

**Cause.** Each submission has its own default `confirmed_at`, so the second conflicts. The console then read the saved report, which the token may not do,
although the conflict's `field` already said that only the time differs.

**Fix.** It shows "Already saved" for that conflict, without the time.

**Undone**, because that field [confirmed guesses](submit-token-probes-reports.md). `test_resubmission_without_the_read_scope_suggests_no_new_id` tests the message that the console shows instead.
