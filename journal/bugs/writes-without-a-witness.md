# Old disks dropped an own dispute, and passed as current

**Found by** the independent tester of the store's leads, a model. All nodes restarted on copies that lacked only the last second's dispute, and the store was ready without it.

**Cause.** Own disputes, ballots and approvals were committed without the write gate, so no witness had them.

**Fix and cost.** See the [table of write policies](../design/write-policy.md).

**Tests.** `own_dispute_is_acknowledged_only_with_a_witness` and `withdrawal_is_acknowledged_only_with_a_witness`.
