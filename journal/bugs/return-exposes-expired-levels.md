# A holder attributes a change in a sum to the member that it covered

**Found by** an independent tester of privacy, a model, in 0.4.0. It is open, and no fix was built. Another model checked the tester's argument, by reasoning and by rerunning its case.

**Symptom.** A member's reports expire while it is covered. At its return the sums fall by its levels, and its holders know who has returned.

| claim | check |
|---|---|
| That a sum changes, and by how much, cannot be hidden. | Right, as long as sums are exact and follow a write within 5 s. |
| Omitting `responders` would not help. | Right: each request to a holder names the owner. |
| Applying all expiry at shared instants, such as each hour, hides the member. | Only partly. It removes the coincidence with the return, but every report of every member would count for up to an hour after `expires_at`. That trades a leak for wrong answers. |
| Delaying live answers to the published version hides writes. | Only partly. A coordinator chooses among several allowed versions, so batches would also need a common time, and an owner that withdraws its cover still tells its holders that it has just written. |

We expected that expiry during a cover would only move the change. That was wrong for midnight UTC, at which [all members now change together](../design/levels-by-day.md).
Decay and midnight expiry no longer show at a return within the tables' days, and neither does any expiry of an earlier day.

| what remains | why |
|---|---|
| A return on the day of an expiry at another time | Hiding it would keep expired reports counting for a running member. |
| A return after the tables' last day | The tables have four days. |
| A cover within seconds of a write | See the table above. |

**Test.** The known issue `return_exposes_expired_levels`.
