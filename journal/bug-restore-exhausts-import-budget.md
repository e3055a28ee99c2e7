# A repeated restore used up the import budget, and its error named no remedy

**Found by** an independent tester of the operator's tools, a model.

**How it showed.** A member that had declared exactly its import could restore once. The second restore got 429 for 2 minutes and failed.

**Cause.** A restore evaluates every identifier again. The aggregators cannot tell it from an import, whose budget bounds enumeration and is never renewed.

**Fix.** The error names `org declare`, and the manual says to keep room for restores.

**Not fixed.** The restore [fails at the first batch](bug-restore-waits-for-operator.md) beyond the budget, not before its start, and needs a new manifest version. A node learns only a percentage from each aggregator, and asks only
some of them, so a check before the start could refuse a restore that would succeed.

**Test.** `an_exhausted_import_budget_names_its_remedy`.
