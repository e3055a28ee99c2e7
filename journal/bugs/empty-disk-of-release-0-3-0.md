# A member of release 0.3.0 counted on an empty disk

**Found by** a review of the manual's limits.

**Symptom.** The member counted as live without its reports, and replaced its holders' tables.

**Cause.** That release does not compare its store with the witness. The defect is in the old executable, so only the other nodes can act.

**Fix.** Aggregators treat such a node as not ready, and ignore its standby frames. Its holders therefore keep covering the member, and it can still query.
Its query protocol is that of 0.4.0, but it offers only standby protocol 1. A node without query protocol 4 scores only once its standby link has shown a later version.
That breaks no documented upgrade: from 0.3.0, a consortium goes to 0.4.0 first, or restarts all nodes at once.

| alternative | why it was not built |
|---|---|
| Refuse its scores unless its store is current. | A score names no log position, and the node answers before it publishes anything. |
| Refuse a session that has lost the stored term. | That keeps the holders' tables, but the node still answers live. |
| Drop all frames until the standby link is known. | A node of 0.4.0 could not query meanwhile. |

**Cost.** A member node of 0.3.0 is neither live nor a holder, and saves get 503 while it leads. A node of 0.4.0 is live at an aggregator only once both links have connected.
Aggregators of earlier releases still have the bug, and one such relay suffices to replace the tables.

**Test.** `a_member_of_release_0_3_0_on_empty_disks_stays_covered`.
