# One aggregator could falsify a verdict

**Found by** the author of the [threat model](../../docs/threat-model.md#integrity), a model, by reading.

**Symptom.** A coordinator that altered a sealed token or a masked sum got a complete `clear` for a reported identifier. So did an acceptor that altered its share.

**Cause.** The gateway checked only that a sum was a possible tally. An aggregator knew how tallies are encoded, and an unknown token scored 0.

**Fix.** [Authenticated sums](../../docs/cryptography.md#authenticated-sums): members encode each value as a x + b, with coefficients that only holders of the sealing key can derive from
the label and the token. No message or log record changes. Members of 0.4.0 do not encode, and stored values are not encoded, so the manifest version of a value says whether it is.
A mark in the value would have let the coordinator choose.

**Cost.** Manifests with `authenticates_sums` have format 3, which 0.4.0 cannot read. A new consortium therefore needs 0.5.0 on every node, and an existing one is protected only after
one more manifest version. In the `operations` benchmark, built with the test profile and run once on a busy machine, a member needs 0.02 to 0.05 µs for a token, and a gateway 0.2 µs.
For 40 members and four identifiers, that adds up to at most 8 µs a query. The peak load was not run again on real processes.

**Tests.** `altered_sums::` in the simulator's traces: without `authenticates_sums`, each gets a complete verdict with a wrong sum.
`enabling_authenticated_sums_keeps_earlier_answers_and_flags` upgrades a consortium of 0.4.0.

**Failed attempt.** The offset b alone detected a replaced token, but a coordinator could still subtract a guessed tally from the masked sum.

## Still open

A consortium without `authenticates_sums` keeps the bug: `known_issue_a_coordinator_replaces_a_token_without_authenticated_sums`.

An aggregator can fix a refusal, a conflict or an invalid sum as the value of a query ID that it has seen. The client then needs a new ID.
`known_issue_a_coordinator_decides_a_query_id_for_another_request` is expected to fail. A design, on paper:

1. Each member has a key with each aggregator. The gateway sends a tag for each acceptor over the query ID, the fingerprint, the manifest version and the sealed tokens.
2. An accept carries the tags and the batch. An acceptor checks its tag, and recomputes the digest. That adds 32 bytes for each token and 8 for each query to every accept.
3. A value from phase 1 has no tag for the new ballot. A lone promise is no proof either, so the log must store all tags and the sealed tokens, or a signature.
4. Members authenticate their masked values to the acceptors too. Otherwise the coordinator has an invalid sum chosen instead.
5. A refusal needs the acceptor's own count of connected members.

Steps 1 to 4 change the wire, log and manifest formats. [Other ways to cheat](cheating-organizations.md) are open too.
