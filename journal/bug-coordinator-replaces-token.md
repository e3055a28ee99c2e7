# One aggregator can replace a token or invent a query (open)

**Found by** the author of the [threat model](../docs/threat-model.md#integrity), a model, by reading.

**Symptom.** A coordinator that alters a sealed token gets a complete `clear` for a reported identifier. Any aggregator can also fix a refusal, a conflict or `clear` for a query ID that it has seen.

**Cause.** Only the gateway and the coordinator know which tokens a query has. Acceptors see the batch's digest, and neither the sealed tokens nor any proof that the member asked.

**Attempt.** With [token-pads.patch](patches/token-pads.patch), each live member adds a pseudorandom function of the label and the token to its level, and the gateway subtracts it once for each.
After a replaced token the sum is random, and the gateway refuses it as out of range. With 40 members, about one such sum in 860,000 is in range. It costs no bytes, and two AES blocks for each token at each member.
`known_issue_a_coordinator_replaces_a_token` then keeps its promise. No other part of the patch was tested or measured. It was not adopted:

- Members of 0.4.0 add no pad, and stored values have none. A mark in the value would let the coordinator choose, so the manifest must switch pads on, in a new format.
- The coordinator also computes the masked sums, and can subtract a guessed sum from them. The patch therefore removes one way to a false `clear`, but not the effect.
- The refused value is still chosen, so its query ID never gets a verdict.

**A complete design**, on paper:

1. Each member has a key with each aggregator, derived from secrets that only those two hold. The gateway sends a tag for each acceptor over the query ID, the fingerprint, the manifest version and the sealed tokens.
2. An accept carries the tags and the batch. An acceptor checks its tag, and recomputes the digest. That adds 32 bytes for each token and 8 for each query to every accept.
3. A value from phase 1 has no tag for the new ballot. A lone promise is no proof either, so the log must store all tags and the sealed tokens, or a signature.
4. Members authenticate their masked values to the acceptors too, or add a second sum under a secret factor that the gateway checks. Otherwise the coordinator alters the sums instead.
5. A refusal needs the acceptor's own count of connected members.

Steps 1 to 4 change the wire, log and manifest formats, and take effect only once no node runs 0.4.0.

**Test.** `known_issue_a_coordinator_replaces_a_token`, which is expected to fail.
