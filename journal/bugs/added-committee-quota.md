# An added committee halved the query quota before its start

**Found by** an independent tester of membership changes, a model. With a committee's start 3 hours ahead, a member at 70% of its quota got 429 for 140 of 560 queries.

**Cause.** Each query was charged once for every committee of the last routing entry, while the first committee still got all queries.

**Fix.** The committee's clock selects the routing entry. The ID's timestamp was rejected on paper, since a member chooses it.

**Not changed.** OPRF rates and budgets are shared among all committees that have addresses, also while one does not run. A node cannot know which of its
organization's other nodes serve a member, and assuming fewer would raise the bound on enumeration.

**Test.** `an_added_committee_takes_its_share_of_the_rate_only_from_its_start`.
