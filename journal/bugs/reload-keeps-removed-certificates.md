# The automatic reload kept a removed certificate, and rejected the CAs below a reissued one

**Found by** the independent tester of the committee's fixes, a model, by reading the reload.

**How it showed.** A cross-signed certificate that was removed from `http.tls.certificate` was served until SIGHUP, which a Kubernetes secret never sends.
After an intermediate CA in `client_ca` was revoked and reissued with a new key, the CAs below the new one could be rejected until SIGHUP, and those below the revoked one were accepted while the file had both.

**Cause.** A shortened chain has the same bytes as a half-written one, and its completion never ended. The issuers within `client_ca` were matched only by name.

**Fix.** A completion is logged, and ends once the files have been unchanged for 60 s. A CA is not the issuer of a certificate that names another key identifier and that its key does not verify.
Revocation lists have no such period, because dropping one admits a revoked client.

**Cost.** A chain that stays incomplete for 60 s is served as it is, as it would be after a restart. A CA that is reissued with its revoked key, or without key identifiers, must be in `client_ca` for the CAs below it to count before SIGHUP.

**Tests.** `a_certificate_that_was_removed_from_the_chain_stays_only_for_the_completion_period` and `a_revoked_ca_does_not_revoke_the_cas_below_its_successor_with_the_same_name`.
