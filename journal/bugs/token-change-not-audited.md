# A token change that got 503 but took effect had no audit line

**Found by** an independent tester of the clients, a model, in 0.4.0.

**Symptom.** While one of three nodes was paused, a creation and a revocation got 503. Both took effect when it resumed, and no node
logged either.

**Cause.** The routes logged only after success. Restoring tokens and approving a manifest had the same mistake.

**Fix.** Each logs `requested` before the write, as retractions and purges did already. The line after success stays.

**Test.** `token_change_that_gets_503_has_an_audit_line` in `crates/http/tests/server/authorization.rs`.
