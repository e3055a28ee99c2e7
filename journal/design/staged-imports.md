# An import keeps the cover

## Problem

A bulk import changes more levels than a delta holds, so the owner withdrew for its whole duration: hours, for the largest bank. A crash
meanwhile left it and its cohort mate out of every verdict until it returned. Acknowledging batches and covering with old tables would break P4, and
counting them live but not covered would let a holder subtract the two sums.

## Options

Only the last was built; the other figures are calculated.

| option | why not |
|---|---|
| Pace the import to the delta. | Each 131,072 identifiers need a rebuild of all shards. At 330 million that is 2.3 GB each time, or about 2,000 identifiers/s. |
| Keep staged reports in rows of their own, and save them at the commit. | The commit is then the same import again. |
| Keep pending rows by token, and move them into the index with each shard. | One more row is written and deleted for each token, and one log entry applies up to 524,288 of them while leases run out. Expiry and amendments must handle half-active reports. |
| Save as usual, and hide the new index entries by a generation number. | chosen |

A staged report is an ordinary record, so duplicates, conflicts, retractions, expiry and search needed no change. An index entry that it creates has the
open generation in 16 spare bits. A commit closes the generation, and marks all shard builds as outdated. An outdated build, and lookups in its buckets, do not see
the entry. The publisher replaces those builds while it goes on publishing versions, so each `CommitShard` activates its range without touching an entry.
Nothing in the API names rows, so the ingestion of sorted files can replace the log entries behind it.

## What the simple version missed

| case | rule |
|---|---|
| A live save adds to a hidden entry, or repeats a staged report and gets `duplicate`. | It reveals the entry, through the delta. Revealing is the default of every addition, so a future writer is safe without knowing of staging. |
| A staged report changes a token that already counts. | It cannot be hidden without a second entry, so it uses the delta. At half of the delta's limit, staging waits and starts a rebuild: the first option, for this part only. |
| A file of 300 rows would rebuild 2.3 GB. | The first 512 new entries, or the square root of the report count, use the delta. |
| The 65,535 generations run out. | Nothing is hidden any more, and the pacing alone keeps the cover. |
| The import is abandoned, and its reports are listed but never count. | The leader commits after an idle minute. |
| No holder is reachable, so no shard can be replaced. | The commit withdraws like any write. Five reads later the publisher discards the shards, which activates everything. |
| All disks go back between two batches. No witness waited for them, so the store passes as current. | Each batch returns its log position, and the commit checks the highest of each leader against the history. |
| Index files from 0.2.0 have a save time in those bits, even under a catalog of version 2. | Index format 3 clears them once. Without that, old entries would have been hidden. |

The first test run found that setting an entry's service level cleared the new bits, so nothing was hidden. The end-to-end test passed all the
same, because 4,000 changes fit in a grown delta; the store's tests count the changes.

## Attack

The independent reviewer of the design, a model, read the change.

| finding | result |
|---|---|
| A staged higher revision that swaps identifiers drops the old ones at once, and hides the new ones. | Real. A replacement is never hidden. |
| Hidden entries raise the capacity, so the layout changes during staging. | Tested at ten times the capacity, with a crash, and on a cluster at 15 times: no withdrawal. |
| During a long first rebuild, each commit would discard the shards after five reads, and restart it. | Real. The count restarts with each new shard, and the limit is 60 reads while holders are reachable. |
| After a crash during a commit, holders can attribute a whole range of changes. | True of any write, but larger. It is in the threat model. |

## Measured

Six members of three nodes, on 32 shared cores at a load average of about 30, one run each. The new code is a debug build and 0.5.0 a release build, so the times
only show that staging is of the same order. The status was read ten times a second, and another node saved single reports throughout.

| import | release | time | samples without a cover | slowest save |
|---|---|---|---|---|
| 1,000,000 new identifiers | 0.5.0 | 14.3 s | 105 of 133 | 1.0 s |
| | staged | 15.9 s | 0 of 140 | 1.1 s |
| a second report for 500,000 of them | 0.5.0 | 7.1 s | 57 of 69 | 0.9 s |
| | staged | 15.4 s | 0 of 137 | 1.3 s |

The member was killed as the second import ended. Of 100 verdicts on 800 of its identifiers, 0.5.0 gave 100 incomplete ones; with staging all were complete and right.

In another run, the member was killed after 920,000 of 1,500,000 identifiers, together with all other members, and again after the last batch. Verdicts were complete both times.
The command finished without a rerun, and after a third kill 100 verdicts on its identifiers were complete and right.

## What remains

- An import that mostly changes the levels of known identifiers is paced by rebuilds, and so slows with the store's size.
- `restore` into a current store, and unstaged batches, still withdraw.
