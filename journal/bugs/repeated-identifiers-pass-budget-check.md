# A backup with repeated identifiers passes the budget check

**Found by** an independent tester of the fixes, a model.

**How it showed.** A backup had 30,000 reports on 10,000 identifiers, and the import budget allowed 12,000 more. `restore` started, lowered the budget to 120, and failed with 429.

**Cause.** The [check before a restore](restore-exhausts-import-budget.md) counts distinct identifiers. A node evaluates equal ones once only while both are in flight.

**Not fixed.** The cost lies between the distinct and the total count, and depends on timing. Two changes were rejected without a run:

- Counting every occurrence would refuse restores that fit, and delay their recovery until the next manifest version.
- Deduplicating only within the uploader's window does not change this case, because 32 batches hold 32,000 reports. Nor is it a lower bound: a slow batch can overlap any later one.

**Test.** `repeated_identifiers_pass_budget_check` in `tests/known_issues` is expected to fail.
