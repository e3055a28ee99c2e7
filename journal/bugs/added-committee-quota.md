# An added committee halved the query quota before its start

**Found by** an independent tester of membership changes, a model. With a committee's start 3 hours ahead, a member at 70% of its quota got 429 for 140 of 560 queries.

**Cause.** Each query was charged once for every committee of the last routing entry, while the first committee still got all queries.

**Fix.** The committee's clock selects the routing entry. The ID's timestamp was rejected on paper, since a member chooses it.

**Test.** `an_added_committee_takes_its_share_of_the_rate_only_from_its_start`.

## Its addresses halved the OPRF quota

**Found by** the independent tester of the core, a model. After the version with the second addresses, and before those nodes ran, a member at 80% of `oprf_per_s` got 429 for 203 of 480 queries.

**Cause.** Rates and budgets were divided by the number of addresses. The import budget, which is never renewed, was therefore also spent twice as fast.

**Fix.** They are divided by the committees of the last routing entry, which is published once the nodes run. Until a node has that version, gateways send it only canaries,
and it grants no more than 4 single elements a second. Giving each node the whole rate was rejected, since it multiplies the bound on enumeration.

**Cost.** A node that is not routed does not stand in for its organization's other nodes. A cheating member gains those 4 elements a second from it.

**Not changed.** A routed committee keeps its share while it is down. Its queries are refused before their OPRF, so the others' keep their quota, but imports are slower and cost more of their budget.
A node cannot know which of its organization's other nodes serve a member.

**Tests.** `a_committee_has_a_share_of_the_oprf_rate_only_once_it_is_routed`, `addresses_of_a_committee_that_is_not_routed_take_no_budget`,
`an_added_committee_gets_oprf_requests_only_once_it_has_its_routing_entry`.
