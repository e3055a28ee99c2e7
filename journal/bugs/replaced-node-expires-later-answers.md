# Replacing a member node expired the answers that followed a loss

**Found by** the independent tester of the answers, a model.

**Symptom.** After a loss of most aggregator disks, a member answered new IDs within seconds. One of its nodes was then replaced by an empty machine. Those IDs got 410 at every node, and new ones were refused for the rest of the 61 s.

**Cause.** IDs are exempt from a loss if every node reports that it had not used them. The new node could vouch for none, and its empty range replaced its predecessor's.

**Fix.** Siblings exchange the ranges of all nodes. A node without one, or on an old record, takes over its predecessor's. When a member grows, the earlier nodes enter their common range for the added ones.
Removing the exempt range from the suspect IDs was rejected: other members rely on those reports, and their own IDs may be further ahead.

**Test.** `replaced_or_added_node_keeps_the_ids_after_a_loss_exempt`.
