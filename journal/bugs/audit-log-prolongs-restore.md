# The audit log set how long a restore omitted the member

**Found** by the independent tester of the operator's tools, a model. A restore of 10 reports and 120,000 audit entries at a current store gave 28 s of incomplete verdicts.
Meanwhile `nilhaven status` exited with 0, and an import waited without a message.

**Cause.** The restore ended its omission only after the audit log, which goes in order, 1,000 entries for each passage of the write gate.

**Fix.** The omission ends after the reports and disputes, since nothing else changes a level. `status` exits with 1 during it, and the commit of an import gets 503 with the cause.

**Second fix.** A store that was behind still took the whole log first, at about 13,000 entries/s, and refused saves until then. The log now follows the start of the new history, even if a committee has not confirmed that.
The former order remains if only the backup has the revocation of `config`, since the tokens come last and that token would be valid meanwhile. The fence keeps revocations, so that takes the loss of the aggregators' disks too.

**Cost.** The entries pass the write gate, so the command takes as long as at a current store. If it is interrupted, the member counts without the rest of its log; `backup` then refuses to replace the file until the restore is repeated.

**Tests.** `a_current_member_counts_again_before_its_audit_log_is_restored`, `a_member_that_is_behind_takes_saves_before_its_audit_log_unless_config_stays_valid` and `restore_does_not_end_the_omission_of_an_interrupted_restore`.
