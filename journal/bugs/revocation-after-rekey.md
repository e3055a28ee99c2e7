# A revoked client got 200 after its CA's rekey, and `config check` passed unusable CAs

**Found by** the independent reader of the dependencies, a model, with local CAs and a mock provider.

## The rekey

**Cause.** Each list went through webpki's revocation check, which demands the signature of the key that issued the certificate. A list of the same CA's new key was ignored, and the automatic reload kept the old list,
which gave the status "not revoked". The earlier fix had assumed that lists belong to keys. By RFC 5280 they belong to names, and EJBCA signs its only list with the new key.

| option | result |
|---|---|
| refuse such a list | The revocation waits for the operator, and the old key's clients have no list for good. |
| any list of the name revokes and gives a status | A stale list of the old key would admit the revoked clients of the new one. |
| any list of the name revokes; one of the issuing key, or of a later key in `client_ca`, gives a status | Built first, with a warning. If a CA has a list for each key and the operator omits the old one, that key's revoked clients get 200; 0.7.0 rejected them. |
| a later key's list gives a status if it has an entry from before that key's start | No evidence while nothing was revoked before the rekey, and CA certificates are backdated. |
| **any list of the name revokes; only one of the issuing key gives a status, unless the operator sets `client_crl_covers_earlier_keys`** | Every omission rejects, and `config check` names it. |

webpki now only parses a list, and verifies one signature for each list and key. That also removed the second path building of each handshake, and lets a distribution point be a directory name, which `crl/types.rs` never matches.

**Cost.** A CA that reuses serial numbers after a rekey, against RFC 5280, has innocent clients rejected. So have unrelated CAs with one name and sequential serial numbers.

**Why the operator must say it.** "The only list, signed by the new key" and "the new key's list, while the old key's is omitted" can be the same bytes: only Active Directory Certificate Services marks its lists, with the CA version extension.
A running node has more evidence, the old list. So SIGHUP keeps that list if one of the same scope has a higher CRL number and all its entries, and a rekey causes no outage before the operator has seen the alert.
What remains: a CA with a list for each key, one counter for both, and no entry in the old key's last loaded list looks continued too. That list then stays in use, like any that is not renewed, until a restart, while the metric is set.

## What a node cannot use

`ClientTrust::check_usable` runs in `config check`, at a start and at each reload. Reading webpki and ring gave more cases than the reported P-521: RSA under 2,048 bits, lists signed with SHA-1 or ECDSA with SHA-512,
any name constraint on directory names, and a CA without a list. A root above another anchor is exempt, since no path uses its key. `config check` also builds the provider's and the scoring service's TLS clients now.

A node starts with files that fail only this check, since its peers need it, and a reload applies them. Both set the metric. Keeping the previous ones was rejected: the rekey's list can arrive before the CA's certificate, and its revocations would then wait.

## The server's chain

An expired policy CA that clients need looks exactly like an expired cross-signed root that they do not. So a reload accepts both, while the metric and the warnings cover the whole chain; the operator removes an unneeded certificate.
`systemctl reload` runs `config check --reload`, which applies the node's rule for the period, and does not run `keys.command`.

## Dex

`newAccessToken` in Dex's `server/oauth2.go` calls `newIDToken` with a random access token, so `at_hash` proves nothing there. Dropping the rule would admit other providers' ID tokens, and a setting would leave Dex broken by default.
So `at_hash` passes only in the shape that Dex gives a token for another client. `c_hash` and the claims about the sign-in still mark an ID token. That is also the shape of a minimal ID token with two audiences (OpenID Connect Core, section 2), so the provider's `jwks_uri` must be Dex's `ISSUER/keys` too. Such a provider's ID token of that exact shape passes; it names the API as its audience, and has the same roles.

**Tests.** `crates/transport/tests/client_trust.rs`, `tests/api/test_client_certificates.py` and `token_with_at_hash_passes_only_in_the_form_of_a_dex_access_token`.
