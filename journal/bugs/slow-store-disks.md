# Slow disks on two of three store nodes ended all lookups

**Found by** the independent tester of the store, a model.

**How it showed.** With syncs of 2.3 s on the leader and one follower, no node was ready from the first handover on. Such a group could not restart either.

| cause | fix |
|---|---|
| The leader handed over, although every election and commit needed a slow disk. | Unless most disks are fast, it stays until a write has taken 8 s. |
| A slow voter granted the candidate's next pre-vote just before its vote arrived, so each election started the next. | A node refuses pre-votes while it syncs a vote. |
| After 6 s without a leader, a new generation interrupted the election. | A slow node deducts six syncs from the time that it reports. |
| A freeze takes three syncs, but each step timed out after 5 s. | A step may take 15 s, and the coordinator keeps the fast nodes frozen meanwhile. |
| A node counted as missing during each slow write. | It does once a write takes 2 s longer than the last slow one. |

A longer timeout at the frozen nodes was rejected, because it would lengthen the outage after a coordinator's crash. One stalled vote also suspended a node's elections for up to six times the stall, and now for at most 18 s.

**Result.** On processes, all three nodes stayed ready for the 45 s of the run. Most saves still exceeded the request timeout, since each needs both slow disks.
With the leader killed and one slow follower, lookups resumed after 5 s.

Saves were [fixed later](saves-time-out-on-slow-disks.md).

**Cost.** A disk that stalls during a recovery delays it by 15 s instead of 5 s.

**Tests.** `leader_with_a_slow_disk_stays_while_most_disks_are_slow`, `election_that_needs_a_slow_disk_succeeds_without_a_new_generation`,
`generation_starts_although_one_freeze_outlasts_the_freeze_timeout` and `write_that_is_as_slow_as_the_previous_one_is_not_overdue`.

## What stays open

Nothing. The independent tester of this fix, a model, found two gaps, which are fixed: [a restart on slower disks](restart-on-slow-disks.md), and [a leader whose disk becomes slow](slow-leader-fails-saves.md).
