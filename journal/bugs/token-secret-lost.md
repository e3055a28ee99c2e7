# `token create` discarded the secret of a token that it had created

**Found by** an independent tester of the clients, a model, in 0.4.0.

**Symptom.** With one of three nodes paused, the command got 503, and the token was created all the same. Nobody had its secret, and it
counted as another `admin` token, so the last usable one could be revoked.

**Cause.** Both clients generated the secret inside the call, and dropped it with the error.

**Fix.** After a transient error the command prints the secret, and exits with 1. Both clients can be given a secret, with which the call
can be repeated.

**Test.** `token_creation_with_an_unknown_outcome_prints_the_secret` in `crates/nilhaven/tests/end_to_end/token_secret.rs`.
