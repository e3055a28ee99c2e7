# A backup with repeated identifiers passes the budget check

**Found by** an independent tester of the fixes, a model.

**How it showed.** A backup had 30,000 reports on 10,000 identifiers, and the import budget allowed 12,000 more. `restore` started, lowered the budget to 120, and failed with 429.

**Cause.** The [check before a restore](restore-exhausts-import-budget.md) counts distinct identifiers. A node evaluates equal ones once only while both are in flight.

**Fix.** A node evaluates each distinct identifier of a request once, and the check counts the distinct identifiers of each request, over all files. That is an upper bound, unless requests are retried.

**Cost.** A restore that would have fitted only because its requests overlap is refused. This was once the reason against counting occurrences, but such a restore could equally spend the budget and fail.

**Tests.** `an_identifier_needs_budget_for_each_request_that_has_it`, and `repeated_identifiers_pass_budget_check` in `tests/known_issues`.
