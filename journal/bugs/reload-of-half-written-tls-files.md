# The automatic reload accepted a revoked client, and gave up after one failure

**Found by** the independent tester of authentication, a model, in the fix that loads `[http.tls]` files without SIGHUP.

**How it showed.** A job wrote three lists to `client_crl`, with 10 s before the last. Meanwhile, a client of a revoked CA got 200. A leaf whose chain was not written yet failed every handshake.
A renewal whose `notBefore` was 12 s ahead was never loaded, so the node served an expired certificate.

**Cause.** A file that was unchanged for 2 s counted as complete, and a prefix of whole PEM blocks is valid. The files counted as loaded even if the load had failed.

**Fix.** Only SIGHUP shows that the files are complete. Any other reload keeps the lists that the file has not replaced, the revoked CAs, and the unexpired issuers that continue the chain.
A failed load is repeated at each poll, and logged once for each change.

**A second gap,** found by a later independent tester, a model. The first fix let the n-th list of an issuer name replace its previous n-th list. A job that wrote an earlier list first,
or the list of the CA's new key, ended a revocation until the file was complete. Now position does not matter: a list is replaced only by itself, or by a later list of the same issuer,
signing key and distribution point. The key is that of the CA in `client_ca` that verifies the list, because `openssl ca` writes no authority key identifier by default, and otherwise that identifier.

Refusing a file that lacks a list was rejected: after a CA's retirement, no later revocation would apply until SIGHUP, which a Kubernetes secret never sends.

**Cost.** Deleting a list needs SIGHUP or a restart, as in release 0.6.0. A half-written `client_ca` rejects the clients of the missing CAs until it is complete, because the removal of a CA must apply.
Lists whose key neither method identifies accumulate in memory until SIGHUP. Each load parses a list twice and verifies its signature.

**Tests.** `no_prefix_of_the_files_ends_an_inherited_revocation`, `only_a_later_list_of_the_same_key_and_scope_ends_a_revocation`, and in tests/api `test_only_sighup_removes_a_revocation_list`,
`test_leaf_whose_chain_is_not_written_yet_keeps_its_issuer` and `test_certificate_is_loaded_once_it_becomes_valid`.
