# A grant at a store that is behind is lost when a real data directory returns (open)

**Found by** the independent tester of the release, a model, on real processes. A member's three nodes started on empty data directories, and `POST /v1/approvals` returned 200 for a grant.
After they restarted on their real directories, neither the approval nor its audit entry was listed. With plain restarts, both were kept. The manual promised that both are as durable as a report.
It fails closed: the approval must be granted again. The audit log, however, no longer shows who granted it.

**Cause.** A restore can need an approval, so a store that is behind takes grants. `Store::set_approval` then commits with `HistoryRequirement::Any`, and returns the same outcome as a current store.
Only a withdrawal fails there, with `ProvisionalWithdrawal`. `check_history_for_event` likewise accepts the entry of `approve` in any history. Neither has a write copy.
A returning real directory replaces the group's history, and nothing carries these two writes over.
By reading, the same holds for old disks that reach no aggregator, and for the other audit entries that a store that is behind records.

**No fix was attempted,** since the bug was found after the release's code was frozen. The [manual](../../docs/report-store.md#guarantees) now names the exception, which is not a fix.

**Left to try.** Treat such a grant like a withdrawal: it takes effect, so that the restore can proceed, but the response says that it is provisional.
To keep the audit entries too, a node would append those of the replaced history to the real log before it quarantines its directory. Refusing the grant would block a restore that needs an approval.

**Test.** `known_issue_grant_at_a_store_that_is_behind_is_lost_when_the_real_disk_returns` is the expected failure. A fix that makes the grant provisional replaces it with a test of that response.
