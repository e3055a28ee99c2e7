# Independent check of revocation, conditional retraction and the console

By the independent tester of access control, a model, on b9aba594, with local clusters, CAs of `openssl ca` and a mock provider. Other providers' token shapes and Active Directory's extensions were imitated from memory; no real product ran.

## Revocation

| files | before | after |
|---|---|---|
| a list for each key, both present; keys or only the root in `client_ca` | right | right |
| the old key's list omitted, after SIGHUP or a start; both keys, or the root and the new key, in `client_ca` | **its revoked client gets 200**, and `config check` passes | the key's clients are rejected |
| two unrelated CAs with one name, one list omitted | **its revoked client gets 200** | that CA's clients are rejected, and `config check` fails |
| the same with both lists, and equal serial numbers | the innocent client is rejected | the same |
| one list, moved to the new key; both keys in `client_ca` | right | right until a restart, and `config check` fails; after it, valid clients need the last old list or the setting |
| the same with only the root in `client_ca` | after SIGHUP, valid clients of the old key are rejected, while `config check` passes | the same: the files lack that CA. Keeping the last old list works. |
| a revoked intermediate; Active Directory's extensions, with and without the old list | right | right |
| a delta list, or an issuing distribution point without a name | the node and `config check` refuse the file | the same; the second has its own remedy now |
| an expired list; an open connection | revokes; 401 | the same |
| an older list | ignored until SIGHUP, which ends the revocation, as documented | the same |

The [bug's entry](../bugs/revocation-after-rekey.md) has the rule. `a_list_of_any_key_of_one_name_revokes` kept every rejection of the test that it replaced, but neither omitted the old key's list. It now omits each.

## Tokens with `at_hash`

Nine shapes of ID tokens got 401. The tenth, the minimal one with two audiences and `azp`, got 200 from any provider, since Dex's access tokens look the same. It now needs Dex's `jwks_uri`.

## Conditional retraction

128 races of an amendment with `DELETE ?revision=1`, on three nodes, with 20 kills of the leader: the retraction won 109 and the amendment 19, never both. 43 needed retries, and a repeated `DELETE` always got its first answer.
Every outcome survived a restore onto the live store and one onto empty disks. A suspended report stayed for another revision, and was erased for its own. A store that is behind answered 503, and eight malformed parameters got 422.

## Console and messages

In Chromium, the Retract dialog, the counts with two members paused (8 of 8 forecasts), the dispute cards, a reused dispute ID, empty lists, an empty date and three phone sizes were right.
An edit form that was already open did not follow a suspension or its end; it now does, for decisions on the same page. `explain` and the three messages of `manifest draft` were right.
