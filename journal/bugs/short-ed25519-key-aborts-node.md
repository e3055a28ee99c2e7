# A provider's short Ed25519 key aborted the nodes

**Found by** the independent reader of the dependencies, a model: with a key of 31 bytes in the provider's key set, one query ended all three nodes of a member, since the client failed over.

**Cause.** jsonwebtoken 12.0.0 takes the first 32 bytes of the key without a check, and a release aborts on a panic. Its RSA and ECDSA verifiers have no such index.

**Fix.** The node ignores an OKP key of another length, like a key of an unknown type. It costs nothing.

**Test.** `ed25519_key_needs_32_bytes`.
