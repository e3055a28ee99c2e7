# Saves failed when the leader's disk became slow

**Found by** the independent tester of the store, a model.

**How it showed.** When the leader of three nodes began to sync in 2.3 s, 20 to 34 of the next 100 saves got 503. With a slow follower none did.

**Cause.** The leader handed over once a write had taken 2 s. But a save needs all three disks under any leader, and now also waited for the slow one to sync the election.

**Fix.** The leader stays until a write has taken 3 s, which is the longest sync for which saves are promised. No save failed in three runs with three nodes, and four with five.

I first kept the 2 s for five nodes, whose saves do not need the slow disk. But there the former leader knew no leader while it synced the election, and failed 5 to 7 of the 12 saves that it got.
While a slow leader of five stays, saves take 0.1 s, since Raft does not wait for the leader's own log.

**Test.** `only_a_write_beyond_the_longest_supported_sync_causes_a_handover`.

**Cost.** A leader whose disk has stalled hands over a second later, and one that syncs in 2 to 3 s stays.
