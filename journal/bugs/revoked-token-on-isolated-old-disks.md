# On older disks without aggregators, a revoked token can export the reports (open)

**Found by** the independent tester of the fixes to answers and tokens, a model: a member's nodes started on copies from before a revocation, with no aggregator reachable. The token read every report
and the audit log with `unverified=true`, and used the token routes.

**Cause.** Only queries need a read of the fence. The other routes trust the group's own table, so that an operator can export a store whose consortium is gone.

**Not fixed, and not yet tried.** Until a process has read the fence once, routes that disclose or change data could accept only `http.recovery_token`, unless the disk has an intact marker.

**Test.** `known_issue_older_disks_without_a_read_of_the_fence_accept_a_revoked_token`, which is expected to fail.
