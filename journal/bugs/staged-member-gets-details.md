# A staged member got flag details without having agreed to share its own

**Found by** the independent tester of the queries' leads, a model.

**Cause.** The check that every member has agreed skipped staged members, so that a newcomer does not switch details off. It also skipped the asker.

**Fix.** The asker must have agreed too. Its node answers 403 `details_disabled`, and the relays do not list its inquiry.

**Cost.** A staged member must declare `--share-details true` before it can ask.

**Test.** `staged_member_can_ask_only_if_it_shares_details`.
