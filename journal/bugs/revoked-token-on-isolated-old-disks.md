# On older disks without aggregators, a revoked token could export the reports

**Found by** the independent tester of the fixes to answers and tokens, a model: a member's nodes started on copies from before a revocation, with no aggregator reachable. The token read every report
and the audit log with `unverified=true`, and used the token routes.

**Cause.** Only queries needed a read of the fence. The other routes trusted the group's own table, so that an operator can export a store whose consortium is gone.

**Fix.** A route that uses the store accepts a token only once the process has read the fence, or if the marker shows that the disk has been intact since it had the witness. A request waits up to 3 s for the read.
`http.recovery_token` always works, so such a store can still be exported, by somebody who can change a node's configuration.

The tester's lead, that such a node forwards a revoked token's queries through a sibling that reaches the aggregators, is right by reading: until that sibling's store has replicated the revocation.
Forwarding now has the same condition. Only the condition has a test, since the local cluster cannot cut one node of a member off.

**Cost.** After a reboot during an outage of all committees, unverified reads and revocations need `http.recovery_token`. A rebooted node that has never reached the aggregators forwards no query.

**What remains.** Such a node accepts the token for status and signed manifests, which an operator needs to end that outage, but [no longer](revoked-token-attests-old-disk.md) for their approval or an attestation.
A replaced machine that keeps running, or keeps its marker, and reaches no aggregator still accepts it for unverified reads. It has the inputs of an outage of the aggregators, in which revocations must work.

**Tests.** `older_disks_accept_no_token_for_the_store_until_a_read_of_the_fence`, and `without_aggregators_a_store_is_exported_only_as_unverified` on real processes.
What remains is `known_issue_a_replaced_node_that_still_runs_accepts_a_token_that_was_revoked_since`, which is expected to fail.
