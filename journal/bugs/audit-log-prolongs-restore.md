# The audit log set how long a restore omitted the member

**Found** by the independent tester of the operator's tools, a model. A restore of 10 reports and 120,000 audit entries at a current store gave 28 s of incomplete verdicts.
Meanwhile `nilhaven status` exited with 0, and an import waited without a message.

**Cause.** The restore ended its omission only after the audit log, which goes in order, 1,000 entries for each passage of the write gate.

**Fix.** The omission ends after the reports and disputes, since nothing else changes a level. `status` exits with 1 during it, and the commit of an import gets 503 with the cause.

**Open.** A store that is behind still takes the whole log first, at about 13,000 entries/s, and refuses saves until then. Accepting the loss earlier would leave a revoked `config` token valid for that time, because the tokens come last. Archiving and pruning the log bounds it.

**Tests.** `a_current_member_counts_again_before_its_audit_log_is_restored` and `restore_does_not_end_the_omission_of_an_interrupted_restore`.
