# A follower that is cut off only from its leader fails reads and saves

**Found by** the independent tester of client histories, a model.

**How it showed.** In a member of five, the link between the leader and one follower was cut. 20 s later, all reads and saves at that follower got 503.
It failed `/readyz` and still gave verdicts, and the other four served.

**Cause.** By reading, a follower sends both directly to the leader, in `call_leader`. The leader reaches enough copies, so it does not hand over.

**Not fixed.** No fix was attempted. It needs a new message that relays requests through a sibling, or a handover whenever another node reaches more siblings.

**Test.** `follower_cut_from_leader_fails_reads` in `tests/known_issues` is expected to fail.

**Later fixed** by [forwarding through a sibling](../design/store-forwarding.md); the test now must pass.
