# A revocation was acknowledged before it had a witness

**Found by** the independent tester of the operator's tools, a model.

**How it showed.** All nodes stopped just after a revocation, and returned on snapshots of their node directories. The store was current, and the token valid.

**Cause.** A revocation waited for its witness only if some node lacked it.

**Fix.** It always waits, for up to 2 s. It does not fail after that, because no other organization may prevent a revocation.

**Cost.** A revocation takes as long as a save.

**Test.** `a_revocation_that_every_node_has_gets_a_witness`.
