# OpenID Connect and client certificates

## Problem

A bank's review requires single sign-on and mutual TLS. Neither may add 5 µs to a query, and neither a wrong clock nor an absent provider may admit anybody.

## Decisions

| question | choice | rejected |
|---|---|---|
| How is a token checked? | As a JWT, by the provider's published keys, with `jsonwebtoken`. | Introspection: each new token would wait for the provider, and its outage would stop payments. |
| By which time? | It must be valid by the node's wall clock and by the consortium's time, if the node knows that. | The provider's `Date` header, which was used first: [providers omit it, and caches change it](../bugs/single-sign-on-rejects-real-providers.md). |
| Where is a signature verified? | On the request's own thread, once. | On the background threads: under load they would delay every query of a client that has just renewed its token. |
| How does the console sign in? | As a public client with PKCE, in the browser. | A session at the node: it would need a cookie, a client secret and replication. |
| Is a client certificate needed in the handshake? | No, for each request with a token. | Yes: Kubernetes probes and most load balancers' checks have none. |
| Does a certificate name the caller? | No. | Subjects mapped to scopes: a second table of rights, beside the replicated one. |

## Cost of a cached token

CPU time of one check of an ES256 token, in two runs each of `access_token_cost` in the profile `fast`, on a busy machine. A query makes two checks.

| cache key, for a token of | 301 bytes | 967 bytes | 1,967 bytes | 3,967 bytes |
|---|---|---|---|---|
| BLAKE3 of the token | 0.9, 1.0 µs | 1.7, 1.9 µs | 2.5, 2.6 µs | 3.8, 3.8 µs |
| BLAKE3 of the signature, and a comparison of the rest (kept) | 0.8, 0.7 µs | 1.1, 1.0 µs | 1.0, 0.9 µs | 1.3, 1.3 µs |

The first key missed the limit from 2 KiB, which tokens with many groups reach. The first check of a token takes 0.24 to 0.35 ms. RSA tokens and the check of a client certificate were not timed.

## Tests

`tests/api/test_oidc.py` runs `oidc-provider` 8, because version 9 needs a newer Node.js than Debian has. Clock errors and key changes use a mock, in the HTTP crate.
No test covers the limit of an hour on the age of the keys, or a provider behind TLS.

## Limits

A token with a wrong signature costs its verification each time, though [mostly off the query threads](../bugs/unauthenticated-clients-delay-nodes.md).
