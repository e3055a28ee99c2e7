# Revoked client certificates worked, and valid ones were refused

**Found by** the independent tester of access control and the independent reader of the dependencies, both models.

**How it showed.** A revoked certificate got 200 if an older list of its CA came first in `client_crl`, or if its issuing CA was revoked. After a CA got a new key under its name, the clients of
one key failed the handshake. An unused expired certificate in a client's chain gave 401, a wrong wall clock failed every handshake, and `config check` passed a list with which the node could not start.

**Cause.** The node passed all lists to rustls's verifier, and never saw the verified path. webpki uses only the first list with the issuer's name, and was told to check only the leaf. The period
was the intersection of all certificates that were sent, and the handshake checked it again by the wall clock. `config check` only decoded the PEM.

**Fix.** `ClientTrust` builds the path itself, and passes each list that names one of its certificates to webpki alone. A list that another key has signed is ignored. Loading the configuration
parses the lists, so the check, the start and SIGHUP share one rule. The period is that of the path, and only a request checks it, by the node's time.

Keeping only the list with the highest number was rejected: a CA can publish several lists with different scopes, and a wrong choice fails open. With "any list revokes", a stale list can only prolong a hold.

The independent tester of that fix, a model, showed that a revoked issuing CA still worked if `client_ca` was a chain file that had it, since no path checks its anchor. Such a CA, and those below it, are now dropped from the anchors.

**Cost.** A handshake verifies its chain twice with lists, and up to three times that often if the chain is not trusted. An expired certificate now gets 401 instead of a TLS alert.

**Tests.** `crates/transport/tests/client_trust.rs`, and `period_is_that_of_a_verified_path_whatever_the_wall_clock_says`.
