# A followed backup copied unchanged data, and lacked outcomes

**Found by** the independent testers of limits and of a first week's use, both models.

**How it showed.** Each decision added a file with all disputes, 2.9 MiB for 56 of them. A repeated import added a copy of every report. Outcomes were not followed, and each differential backup repeated all of them.

**Cause.** A page of changes had only a flag for disputes, listed every save in the log whatever its outcome, and ignored statistics.

**Fix.** A page has the disputes and rows of statistics that its operations touched. Each node remembers which recent operations changed nothing. A differential backup omits the rows of its base.

**Cost.** Up to 2 MiB of memory in a node. After a restart, it lists the earlier duplicates once. A repeated import still adds its audit entries, 16 bytes for each report.

**Tests.** `page_has_changed_outcomes_and_no_repeated_save`, `entries_of_a_change_have_only_its_dispute_and_repeat_its_effect` and `a_differential_backup_has_only_new_outcomes_and_audit_entries`.
