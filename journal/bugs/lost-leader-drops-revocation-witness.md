# A revocation gets no witness while the former leader stays down

This is the state of release 0.5.0. [The fence](../design/fence.md) has since replaced it.

**Open. Found by** an independent tester of the fixes, a model.

**How it shows.** A member of three nodes revokes a token while the aggregators are down. Its leader is killed, and stays down after they return.
All three nodes then start from older directories. These pass as current, and the revoked token saves a report (3 of 3 runs).

**Cause.** `get_leader_witness` advances only to an entry of the leader's own term that has three copies. Two nodes have no such entry,
so the inherited witness stays, although the revocation had three copies in the previous term.

**Why it is open.** No fix was attempted. The new leader cannot tell whether an inherited entry had three copies, and a witness with fewer
could be lost with two disks: see `two_lost_disks_leave_the_witness_of_a_later_leader_on_the_third`.

**Workaround.** Restart the third node, which [advances the witness](failover-drops-revocation-witness.md). Repeat revocations after a start from old directories.

**Test.** `known_issue_the_witness_omits_a_write_while_the_former_leader_is_down` shows the cause in the store, with a report as the write.
