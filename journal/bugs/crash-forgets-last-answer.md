# A crash of all nodes forgot the last answers

**Found by** the independent tester of lost logs, and confirmed by the independent tester of the queries' leads. Both are models.

**Symptom.** All processes were killed right after a `clear` verdict, and the aggregators started on disks from under a second earlier. The retry got `suspicious`.

**Cause.** A gateway saves the logs' positions every 2 s, and responds before that. It compared the restart with the saved ones.

**Fix.** The record says whether its process stopped cleanly. After a crash, a restart without a quorum of intact markers makes the IDs that the node may have used suspect: they get an existing value or 410.
A saved lead bounds how far those IDs were ahead of the clock. [The design](../design/lost-decision-logs.md#lookups-instead-of-expiry) has the rejected options.

**Cost.** After a power cut of a member node and of most aggregators, that member's earlier IDs without an answer get 410, and new ones are refused until 1 s after the node's start. No fix avoids the former without a sync before
each response: the node has the same disk whether or not it answered the ID just before the cut. An ID over 500 ms ahead of the clock waits once for a save, and is refused while that disk stalls. An idle node saves every 10 s.

**Tests.** `crash_of_every_node_right_after_an_answer_gives_no_second_one_from_slightly_old_disks`, `id_beyond_the_lead_waits_for_a_save_and_is_suspect_after_a_crash`.
