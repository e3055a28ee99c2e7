# A repeated restore used up the import budget, and its error named no remedy

**Found by** an independent tester of the operator's tools, a model.

**How it showed.** A member that had declared exactly its import could restore once. The second restore got 429 for 2 minutes and failed.

**Cause.** A restore evaluates every identifier again. The aggregators cannot tell it from an import, whose budget bounds enumeration and is never renewed.

**Fix.** The error names `org declare`, and the manual says to keep room for restores.

A restore also [failed only at the first batch](restore-waits-for-operator.md) beyond the budget, after spending all of it. A node's status now has an upper bound on the identifiers that are left,
and `restore` first compares the backup's distinct identifiers with it. An upper bound refuses no restore that would succeed.

**Limits.** A node learns only a whole percentage from each aggregator, and counts those that are down, so a restore near the bound can still fail later.
Raising the budget still takes a manifest version: an exemption for restores would be one for enumeration.

**Cost.** A backup that is large enough to exceed the bound is parsed once more, with up to about 100 MB of hashes.

**Tests.** `an_exhausted_import_budget_names_its_remedy` and `restore_beyond_the_import_budget_is_refused_before_it_spends_any`.
