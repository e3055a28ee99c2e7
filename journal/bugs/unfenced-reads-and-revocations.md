# A replaced node served stale reads, and old disks undid an acknowledged revocation

**Found by** the independent reviewer of the [fence](../design/fence.md), a model. The independent tester of the queries' leads, a model, then got 200 for a retracted report from a replaced node.

**Cause.** Both were kept for availability. A read needed no lease of the fence, and a revocation was acknowledged without its tag once every node had applied it.

**Fix.** A node that reaches no aggregator cannot tell an outage from its replacement, so it refuses: a read without a lease needs `unverified=true`. A revocation still takes effect without any other
organization, but gets 503 until its tag is stored.

**Cost.** While no committee has a majority, plain reads get 503. While any committee lacks one, revocations do.

**Tests.** `read_without_a_lease_of_the_fence_is_unverified` and `a_revocation_that_every_node_has_takes_effect_and_fails_until_the_fence_has_it`.
