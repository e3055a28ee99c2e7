# ID tokens and tokens of another certificate were accepted

**Found by** the independent reader of the dependencies, a model, with a mock provider.

**Cause.** Only `iss`, `aud` and the times were checked.

**Fix.** A token gets 401 if `typ` or `token_use` names another kind, or it has `at_hash` or `c_hash`. The values of `typ` are those of `TokenUtil` in Keycloak's source.
`nonce` and the header `at+jwt` decide nothing, because providers differ in both. `cnf` must have only `x5t#S256`, with the hash of the connection's certificate.

**Cost.** A provider whose access tokens have `at_hash`, or are bound by DPoP, no longer works, and neither does a bound token behind a proxy that ends TLS. The 401 names the cause.

**Tests.** `token_needs_a_valid_signature_issuer_audience_lifetime_and_role` and `bound_access_token_needs_its_own_certificate`.
