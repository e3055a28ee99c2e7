# Saves fail while no store node reaches both its siblings and the aggregators

**Found by** an independent tester, a model.

**Symptom.** In a group of three, the leader has no link to one follower, and the other follower has none to the aggregators. Every save gets 503 until one of the two faults ends.

**Cause.** The leader both replicates a write to three disks and stores its minimum at the relays. Only the middle node can do the first, and only the other two the second, so no choice of leader helps.

| fix | why it was not built |
|---|---|
| Acknowledge with two copies, or without a minimum. | Each breaks a promise: durability, or that a cover includes every acknowledged report. |
| Commit at the middle node, and hand over to publish. | Each save would cost two elections and a new publishing session. |
| Let a follower publish. | Sessions are ordered by the leader's term, and only the leader knows which entry is on three disks. |
| Forward store frames through the middle node. | It would work. But recovery, admission and the checks of a sibling's release all take a link for an authenticated connection with a negotiated protocol, so it needs a new version of that protocol. |

**Test.** `known_issue_saves_fail_while_the_only_node_with_all_siblings_lacks_the_relays`, which is expected to fail.

**Later fixed** by [forwarding through a sibling](../design/store-forwarding.md); the test now must pass.
