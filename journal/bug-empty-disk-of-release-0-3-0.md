# A member of release 0.3.0 counts on an empty disk (open)

**Found by** a review of the manual's limits.

**Symptom.** The member counts as live without its reports, and replaces its holders' tables.

**Cause.** That release does not compare its store with the witness. The defect is in the old executable, so only the other nodes could act.

| fix | why it was not built |
|---|---|
| Aggregators refuse its scores unless its store is current. | A score names no log position, and the node answers before it publishes anything. |
| Relays refuse a session that has lost the stored term. | That keeps the holders' tables, but the node still answers live, and a live answer replaces the cover. That release also raises its epoch in the same way after a legitimate restore, which would then never publish. |
| Aggregators refuse every node of that release. | The manual has organizations upgrade one at a time. Each member that had not yet upgraded would drop out of all verdicts, and below k there would be none. |

Upgrading the member's nodes ends it.

**Test.** `empty_disk_of_release_0_3_0` in `tests/known_issues`, which is expected to fail.
