# A node that was cut off from its siblings accepted a revoked token for an hour

This is the state of release 0.5.0. [The fence](../design/fence.md) has since replaced it.

**Found by** a review of the manual's limits.

**Cause.** In a group of five, such a node cannot tell siblings that are down from siblings that have revoked a token. It kept serving, so that payments survive the loss of a majority.

**Fix.** The aggregators can tell. A node without a lease reads the member's witness every second. While its disk lacks that entry, a confirmation of its tokens lasts only 3 s.
A revocation waits up to 2 s for its witness. A timeout of seconds for every node was rejected in [api-tokens.md](../design/api-tokens.md), and still is.

**Cost.** A node that is cut off from working siblings refuses queries after their first write, with or without a revocation. A revocation can take 2 s longer.

**What remains.** The hour still applies if the revoking nodes or the cut-off node reach no majority of committee 0. The node also accepts the token for its status, which is how an operator diagnoses it, and for signed manifests and attestation.
A time limit would end attestation when it is needed, after a long loss of the majority. A restarted node that is cut off has the same inputs whether or not the token was revoked.
`known_issue_node_that_is_cut_off_refuses_a_revoked_token_for_diagnosis` shows it.

**Test.** `a_node_that_is_cut_off_stops_accepting_tokens_once_it_lacks_the_witness`. The earlier script took any status 200 for an acceptance, but such a node gives every token a provisional refusal with that status.

## A node that reaches nobody

The fence left one case, which the independent tester of the queries' leads, a model, confirmed: one of five nodes missed a revocation, reached neither a sibling nor an aggregator, and accepted the token for
status, manifests and attestation. The earlier argument, that such a node has the same inputs with and without a revocation, shows only that it cannot know. It can refuse.

In a group that can revoke without it, a node now accepts a token only within 3 s of a read of the fence, or of an exchange with enough siblings to include one that has each revocation.
**Cost:** the operator of such a node needs `/readyz`, the log or `http.recovery_token` for its diagnosis. A group of up to three is unchanged, since only an old disk or a replacement can hide a revocation from its nodes,
and the refusal would take the status from every node that starts with wrong addresses or certificates. **Test:** `node_that_is_cut_off_refuses_a_revoked_token_for_diagnosis`.
