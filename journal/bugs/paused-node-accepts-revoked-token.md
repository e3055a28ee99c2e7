# A node that was paused across a revocation accepted the token on resuming

This is the state of release 0.5.0. [The fence](../design/fence.md) has since replaced it.

**Found by** an independent tester, a model, who saw it once.

**Symptom.** In a group of five, a resumed node served queries with a token that had been revoked during its pause.

**Cause.** A confirmation of the tokens lasts an hour, unless the witness [shows a missed entry](isolated-node-accepts-revoked-token.md). A paused node reads no witness, so the 3 s of that rule began only when it resumed.

**Fix.** A node records a tick every second. While a tick is 3 s old, and for 3 s after that, only a confirmation that was requested in the last 3 s counts. By then it has a lease or has read the witness.
A group of three needs no such rule, since a revocation needs every node.

**Result.** On processes, with a pause of 15 s and the siblings killed, the revoked token got 1 and 27 verdicts in two runs, and none with the fix.

**Cost.** A resumed node without siblings refuses queries for 3 s. Each node of five wakes once more a second.

**Test.** `node_that_is_paused_across_a_revocation_refuses_the_token`.
