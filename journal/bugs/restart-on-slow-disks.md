# A store did not restart while most disks took over 3 s to sync

**Found by** the independent tester of the store, a model. Release 0.6.0 did not have it.

**How it showed.** After a restart of all three nodes with syncs of 3.3 s, no node was ready after 110 s.

**Causes.** Both came with the [election among a generation's first voters](prepared-generation-needs-every-node.md).

| cause | fix |
|---|---|
| A vote needs a sync, and timed out after 3 s. | It may take 15 s. Each request has its own task, so that delays no later election. |
| The followers' disks are idle during the founder's three syncs, and stop counting as slow after 10 s. The followers then took the founder for missing, and started another generation. | A node that has only prepared a generation allows its leader ten of its own slow syncs. |

The first fix alone passed the tester's script. The second cause showed only when I tried slower disks. Seconds until all nodes were ready, on a busy machine:

| syncs of the three nodes, s | 0.6.0 | the first fix | both |
|---|---|---|---|
| 3.3, 3.3, 3.3 | 57 | 53 | 54, 54, 53 |
| 3.5, 3.5, 0 | 60 | 50 | 50, 43, 51 |
| 0, 4, 4 | not run | 49 | 57, 57, 57 |
| 4.5, 4.5, 4.5 | 77 | over 110 | 73, 73, 73 |

**Tests.** `vote_whose_sync_outlasts_the_replication_timeout_is_received` and `node_with_a_slow_disk_awaits_the_founder_of_its_prepared_generation`.

**Cost.** If a founder fails while the other disks take over 1 s to sync, they recover without it up to 30 s later. Syncs of over 5 s still exceed the timeout of a freeze.

**A finding on the way.** Those repeated generations left two uncommitted memberships in one founder's log. `openraft` takes the earlier for committed, and a debug assertion failed when the next leader truncated it.
By reading, a release build continues with that membership, which lists only ended runs, until the leader's entries replace it.
