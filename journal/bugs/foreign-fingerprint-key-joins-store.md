# A node with another organization's keys joined the store

**Found by** the independent tester of the operator's tools, a model.

**How it showed.** A replaced node got the wrong keys from `keys.command`. It became ready, gave other query IDs, and issued the key of a backup that the organization directory could not read.

**Cause.** Siblings compared their keys only in a snapshot offer, and this node caught up from the log.

**Fix.** Every frame between siblings ends with a check value of the key. A node drops the link to a sibling with another one, and names that in `/readyz`.

**Rejected.** A check in the first frame of a link: a request can overtake that frame, and would be dropped until its timeout.

**Cost.** 8 bytes in each frame.

**Tests.** `empty_node_with_another_fingerprint_key_does_not_join`.
