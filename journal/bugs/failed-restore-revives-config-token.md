# A restore that ended with `accept-loss` left the revoked token `config` valid

**Found by** the independent tester of the operator's tools, a model.

**How it showed.** A restore could not start the new history while the scoring service failed, and advised `accept-loss`. After that command, `config` exported the reports.

**Cause.** Only the last step of a successful restore revoked `config`.

**Fix.** The restore takes that step before it gives the advice. If the step fails, it advises repeating the restore instead.

**Limit.** A restore that is interrupted must be repeated. `accept-loss` alone reads no backup.

**Test.** `a_restore_that_advises_an_acceptance_has_revoked_config`.
