# The upgrade's scan took the quota of queries, or stalled silently

**Found by** the independent tester of the operator's tools, a model.

**How it showed.** With `import_per_s` 0, up to 21 of 250 queries got 429 while the leader added the other forms of 40,000 UDIDs.
With a spent import budget the scan stopped, those forms stayed `clear`, and `nilhaven status` succeeded.

**Cause.** Without an import quota, 256 unpaced retry loops used the live allowance. A refusal was logged only at debug level.

**Fix.** Under the live allowance, the scan takes at most a quarter of `oprf_per_s`, and pauses while half of the daily budget is spent.
A wait for either budget raises the fault `migration_stalled` on the leader. The member cannot end that wait itself, since the budget limits what it may learn.

**Cost.** Without an import quota, the scan evaluates at most `oprf_per_s` / 8 identifiers a second, and the timer's resolution keeps that below 1,000.
The same holds for the retokenization after release 0.2.0, during which the member is not ready.

**Tests.** `form_scan_without_an_import_quota_does_not_exhaust_the_query_quota` and `form_scan_beyond_the_import_budget_is_a_fault_until_the_budget_rises`.
The pause at half of the daily budget has no test.
