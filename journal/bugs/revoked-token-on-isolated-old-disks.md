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

**Tests.** `older_disks_accept_no_token_for_the_store_until_a_read_of_the_fence`, and `without_aggregators_a_store_is_exported_only_as_unverified` on real processes.

## Replaced machines that keep running

**Found by** the developer of that fix, a model. A replaced machine that kept running, or kept its marker, and reached no aggregator still accepted the token for unverified reads.

**Cause.** Any earlier read of the fence sufficed, since such a node has the inputs of an outage of the aggregators, in which revocations must work.
An [independent reviewer](../measurements/review-of-open-bugs-in-0.7.0.md) noted that exports need not work with the same tokens.

**Fix.** A read that skips the fence's lease for its data now needs that lease for its token (`TokenFreshness::Fenced`), and waits up to 3 s for it. That covers `unverified=true` on any route, and the backups of tokens, disputes and statistics.
Reading the routes showed two more: `restore=true` returned a report without the lease, and `/v1/backup-keys` the key of any backup. Single sign-on and `http.recovery_token` are exempt, as before.
Requiring the lease on every route of the store would have been simpler, but would stop revocations during an outage.

**Cost.** After 3 s without a majority of any committee, an export, a backup or a backup's key needs one of those two. No recovery token exists by default, and one that did could never be revoked.
So the operator sets it on one node and restarts that node, which needs no aggregator. A scheduled `backup --unverified` fails during the outage. It works again with the next read of the fence.
An independent tester, a model, found that the fix holds with three and five nodes, and that `export --unverified` with an API token retries silently for over 55 s during the outage. `backup` fails after 15 s, and names the remedy.

**What remains.** The replaced node still accepts the token for status, for writes, to list and revoke its own tokens and approvals, and to check a backup against its store, which returns one bit.
By reading, a store that is behind also returns a live report by its ID while `accept-loss` waits for a scoring service.

**Tests.** `replaced_node_that_still_runs_accepts_no_revoked_token_for_an_unverified_read` was the expected failure. It now asks for the freshness that these routes use, and checks that the one for revocations is still granted.
`running_node_without_aggregators_revokes_tokens_but_exports_only_to_the_recovery_token` runs on real processes: the refusals, a revocation, a backup from the default configuration, and the end of the refusal.
With an executable from before the fix, it failed with status 200 for the reports, the audit log and a backup key. Three tests that read as unverified now use the recovery token, with the same assertions.
`known_issue_replaced_node_that_still_runs_accepts_a_revoked_token_for_writes_and_status` is the expected failure for what remains.
