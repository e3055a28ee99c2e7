# A store that fails while it starts a generation needs every node (open)

**Found by** the store's model, when [attestation](../design/attestation.md) was designed.

**Symptom.** The nodes fail after they have prepared a generation, and before its founder has admitted them. An attested majority then waits for the missing node.

**Cause.** That node may be the founder and only voter, and so a quorum by itself.

**Attempt.** In the model, an attested majority always recovered, and a lease needed the confirmation of a majority of the whole group instead. Within a second, both modes of the model found
a schedule in which an intact disk diverged. The schedule was not traced, but a lone founder can still commit entries. Preventing that probably needs a generation that starts with all of its voters, which is another protocol than that of release 0.4.0.

**Partial fix.** If a node failed or stalled before it had prepared, the others kept a generation that nobody could have founded. Their coordinator now resumes them without a founder,
and they restore their previous votes. That is safe because only this coordinator knows the IDs of the freeze, and no Raft has run since. The model has that step, and
`majority_recovers_after_a_node_fails_between_freeze_and_prepare` shows it. The bug remains if the coordinator or the founder is the node that fails.

A founder with all voters would not suffice either. Two nodes of three cannot tell whether the third has prepared generation 512. If it has, their next one must be higher. If not, it must be
[lower](../design/attestation.md#the-store-needs-more-than-a-majority). That needs a further durable step between preparing and founding.

Naming the founder in the prepared vote would cover only a coordinator that fails while another node is the founder, since that founder knows that it founded nothing. It needs a new request and a new
meaning of the stored vote, for a window of one sync, and was not built.

The wait ends when the missing node returns, or when an empty node starts with its number.

**Test.** `known_issue_attested_majority_recovers_after_a_generation_was_only_prepared`, which is expected to fail.
