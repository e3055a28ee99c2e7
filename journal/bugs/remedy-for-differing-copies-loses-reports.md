# The remedy for differing old copies could delete the newest one

**Found** by the independent tester of recorded histories, a model. Two nodes returned on copies from before an earlier restore, and one on a copy from after it. `restore` failed eight times.

**Cause.** The highest log founds the generation, and a group that is behind overwrites no other log, so it refused the third node and lacked a third copy for each write. That refusal is right.
But the status said to "empty the older directories first", without saying which those were. The refused node had the newest copy, and the manual did not cover the case.

**Fix.** The status says to move that node's directory aside and to keep it. [The manual](../../docs/operations.md#differing-old-copies) has the steps, and adds the reports of each moved directory by a further backup and restore.
The leader now forgets its refusal when it admits the node, and not a second later.

| rejected option | objection |
|---|---|
| `restore` sends the refused directory to quarantine | It would exit with 0 without the reports and retractions that only that copy has. |
| the copy with the later history founds the generation | The other copies are then refused, and can have reports that the earlier restore lacked. |
| the group merges the copies | Two logs cannot be merged, only their reports, which is what a restore does. |

**Cost.** The operator restarts nodes, once more for each copy.

**Test.** `remedy_for_differing_old_copies_keeps_the_reports_of_each` follows the steps on real processes.
