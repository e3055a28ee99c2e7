# A member could occupy an aggregator with pings

**Found by** the author of the [threat model](../../docs/threat-model.md#availability), a model, by reading.

**Symptom.** An aggregator answered each of 10,000 simultaneous pings, on the thread that serves every member's queries.

**Cause.** Quotas limited only the queries and OPRF elements that were granted. Pings, refused requests and unrequested replies were free.

**Fix.** An aggregator node has a token bucket of 100,000 messages a second for each member, in which a ping counts as 20. An excess message closes its connection, so the rest of
its frame is not decoded. The bucket outlives connections, and a member's nodes share it.

**Test.** `a_flood_of_messages_is_refused_only_for_its_member_and_while_it_lasts`. No flood was run against real processes.

**Not limited by it:** bytes, handshakes, the cost of manifest transfers, and OPRF requests within the member's quota.
