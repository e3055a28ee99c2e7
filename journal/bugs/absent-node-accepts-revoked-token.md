# A node that had missed a revocation accepted the token from siblings on old disks

**Found by** the independent tester of lost logs, a model, in 2 of 2 runs.

**Symptom.** One of five nodes stops, a token is revoked, and the other four return on earlier disks while no aggregator runs. The four give 503, but the fifth lets the token export the reports and the audit log.

**Cause.** [The earlier fix](revoked-token-on-isolated-old-disks.md) trusted an intact marker, or any earlier read of the fence. Both show that the node has lost nothing. But a write needs only three disks,
so in a larger group the node may never have had the revocation.

**Fix.** A group can lose a committed entry only when it starts a new generation. In a group of over three, a node therefore needs a read of the fence in its present generation.
The marker holds the generation of the last read, so a restart of one node changes nothing.

**Cost.** If such a group loses its quorum or restarts while no aggregator is reachable, the store's routes need `http.recovery_token`.

A generation that falsely attested disks start can have the number of an earlier one, which [was fixed later](false-attestation-repeats-generation.md).

**Test.** `node_that_missed_a_revocation_accepts_no_token_from_siblings_on_older_disks`.
