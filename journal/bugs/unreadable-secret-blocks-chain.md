# A signed secret that did not decrypt blocked its recipient's chain for good

**Found by** a review of the manifest's trust rules, by a model.

**Cause.** A node refused a version whose secrets it could not open, and every later version needs its predecessor. So not even the removal of the
secret's author reached the recipient.

**Fix.** The node stores the version. An aggregator follows it without seeds, as a replacement does with earlier versions: it does not vote on its sums, and says in
`/readyz` why. A member skips it. Both serve again under a version that replaces the secret. A wrong encryption key still stops a node at its start.

**Not built.** Refusing such a version before it is signed needs verifiable encryption, or a receipt from every recipient, which would let one absent
organization block every change. Set-up scripts also have no step that would write a receipt.
`known_issue_a_signed_secret_that_does_not_decrypt_suspends_its_recipient_for_that_version` asks for that refusal.

**Tests.** `an_aggregator_votes_again_once_seeds_that_do_not_decrypt_are_replaced`,
`seeds_that_do_not_decrypt_are_an_error_only_with_a_wrong_key` and `a_member_follows_the_chain_past_secrets_that_do_not_decrypt`.
