# A restore retried for 2 minutes although only an operator could help

**Found by** independent testers, all models.

**How it showed.** On old data directories that differed from each other, or beyond the import budget, `restore` failed only when its retries ended.

**Cause.** Both faults got the 503 or 429 of a transient one. At a node that its group had refused, the command also waited for a history check that had already ended.

**Fix.** A problem document can have `needs_operator`, after which the Rust client does not retry. A leader that is behind gives it while it refuses a node that an acknowledgement needs.
A node gives it for an import batch that is rejected for 2 s while the reported budget use leaves no room for it. At a refused node, the command waits 3 s.

A new status or code was rejected, because programs match on the present ones.

**Cost.** The use is reported in whole percents. In the last percent, an import that a concurrent one keeps from its rate for 2 s stops too.

**Tests.** `restore_on_mismatched_old_disks_fails_without_waiting_for_its_retries` and `import_beyond_the_budget_fails_without_waiting_for_its_retries`.
