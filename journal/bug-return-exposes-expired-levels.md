# A holder attributes a change in a sum to the member that it covered

**Found by** an independent tester of privacy, a model, in 0.4.0. It is open, and no fix was built. Another model checked the tester's argument, by reasoning and by rerunning its case.

**Symptom.** A member's reports expire while it is covered. At its return the sums fall by its levels, and its holders know who has returned.

| claim | check |
|---|---|
| That a sum changes, and by how much, cannot be hidden. | Right, as long as sums are exact and follow a write within 5 s. |
| Omitting `responders` would not help. | Right: each request to a holder names the owner. |
| Applying all expiry at shared instants, such as each hour, hides the member. | Only partly. It removes the coincidence with the return, but every report of every member would count for up to an hour after `expires_at`. That trades a leak for wrong answers. |
| Delaying live answers to the published version hides writes. | Only partly. A coordinator chooses among several allowed versions, so batches would also need a common time, and an owner that withdraws its cover still tells its holders that it has just written. |

Letting reports [expire during a cover](bug-expiry-during-cover.md) would only move the change: holders would see it coincide with another table of that owner.

**Test.** The known issue `return_exposes_expired_levels`.
