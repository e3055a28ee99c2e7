# Merging the files of a restore

**Problem.** A followed directory outlasts losses, so its files can be of several histories. Testers showed that a restore dropped an earlier history's decisions, and preferred its revisions.
The two finds pull in opposite directions: an operator restores the directory to get lost writes back, and expects the writes since the loss to stay. Only the chosen options below were built.

| rule | finding |
|---|---|
| the highest revision | It undoes an amendment that followed the loss. |
| only the newest history | A member that was first restored from an older backup never gets the rest. |
| the follower stops at a loss | The member then has no backup just when it is most exposed. |
| the store records the history of each amendment | Exact, but it adds a row to each amendment, and does nothing for directories of 0.6.0. |
| **the last write among the files** | Chosen at first. It now decides only among files of 0.6.0, since the previous option was [built after all](report-provenance.md). |

A later line replaces the selected one if its revision is higher, or if no earlier line has its revision and content. Otherwise it is left from before the loss. Segments keep each revision that they see.
An unknown first revision counts as left over, unless the files have another first one.

The first version erred silently if the member returned to a revision that no file has. That was thought to need a revision that lasted under a second, but the independent tester of the restores, a model,
showed that any backup from before the directory's first file has such revisions. A line is now proven to be a new write only if the files have other content under its revision. Without that, or if that revision is the first,
the later line is still selected, since it may be the member's only acknowledged state, and the replaced one is a conflict.

Retractions, decisions and revocations of every history stay, because they are permanent. If two histories saved different content under one ID, the later one's stays, and the exit status is 1.

## The order of the writes

A store that is behind counts nothing until the restore ends. A current one counts each batch, so the order is: disputes, retractions, selected revisions, and disputes again for the records of 0.6.0.
Each intermediate state then flags a subset of what the member and the complete restore flag. Taking a current member out of the verdicts during a restore was rejected at first, and [built later](../bugs/restore-counts-while-it-runs.md).

## The audit log

A restore writes entries of its own before it can read the backup, so the old chain cannot simply continue.

| option | finding |
|---|---|
| put the old chain first, and link the new entries again | Old positions would verify, but an admin could rewrite the log through a restore, and the work is unbounded. |
| a second, read-only log | Every reader, filter and pruning needs two cases. |
| **append the entries, marked with `restored_from`** | Chosen. No entry changes, and the `restore_audit` entry before them names who added them. |

A row for each restored hash makes it repeatable, also through a backup of a restored log. It stays after a pruning, at about 40 bytes for each entry.
