# After a lower k was reverted, a member was covered under it for 3 s

**Found by** an independent tester of privacy, a model.

**How it showed.** Version 2 lowered k while a member was down, and version 3 restored it. For 3 s, final verdicts under version 2 counted that member, which had never approved it.

**Cause.** The cover plan was checked against the newest manifest, but serves batches of every current version.

**Fix.** A cover carries the k and the cohort size of its owner's minimum, and each batch compares them with its own manifest.

**Not changed.** The plan is still checked against the newest manifest too, so an absent member loses its cover as soon as a weaker version arrives, 3 s before gateways use it. Those verdicts say that they are incomplete.

**Test.** `a_batch_uses_no_cover_whose_owner_has_not_approved_its_version`.
