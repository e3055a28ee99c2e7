# Single sign-on failed with real providers' responses

**Found by** the independent reader of the dependencies, a model, with mocks. No real provider was run, before or after.

| response | evidence | fix |
|---|---|---|
| keys without `Date` | keycloak/keycloak, pull request 48277, adds the header to a few routes that lacked it | no header sets the time |
| `Age` beside a current `Date` | the mock only | the same |
| another `iss` in access tokens | AD FS: MicrosoftDocs/windowsserverdocs, issue 551, and owncloud/ocis, pull request 7140 | the metadata's `access_token_issuer` replaces `issuer` |
| `"alg": "Ed25519"` | the mock only; `jsonwebtoken` 12 lacks the name | the node parses the header, and the library verifies the signature |
| a new key without a new `kid` | the mock only | any signature that no key verifies causes a fetch, at most one a second |
| a firewall or a cache before the keys | read only | the request has `User-Agent` and `Cache-Control: no-cache` |
| `_claim_names` instead of the groups | read only | the 403 names it |

**The time.** The provider's `Date` was the second clock, so that one wrong clock admitted nobody. The consortium's time now is, as for client certificates.

**Cost.** A node that does not know that time has only its wall clock. A wrong signature gets its 401 after a fetch, up to 2 s later, so its query gets a provisional refusal.

**Tests.** `keys_are_requested_past_caches_and_their_headers_set_no_time`, `access_token_issuer_replaces_the_issuer_of_id_tokens`, `ed25519_has_two_algorithm_names`, `key_that_is_replaced_without_a_new_id_is_fetched_at_once`
and `roles_that_the_provider_has_omitted_are_named_in_the_rejection`. `token_that_has_expired_by_either_clock_is_not_accepted` now sets the consortium's time instead of the provider's.
