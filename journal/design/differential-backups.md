# Differential backups

**Problem.** A daily backup of the largest member is extrapolated to 52 GB and 35 minutes, and token proofs add about 65 bytes for each identifier. The target was under 1 GB a day.

| option | finding |
|---|---|
| the log since a position | A compaction purges the log daily, and a position means nothing in a later history. |
| a row from log index to report ID | It would also save the time, but adds a fifth row to each report on the import's limiting thread. Not built. |
| **compare the export with a full backup** | Both are in order of ID, so it streams. It needs no change in the store, and cannot miss a kind of change. |

The base is always a full backup, so a restore needs two files and no chain. It sends the base first, so that the later service levels win.
Measured once, with a debug build: a full backup of 100,000 reports took 44 MB and 4.6 s, and a differential one after 1,000 more took 0.44 MB and 7.5 s.
By calculation the largest member's grows by 0.4 GB a day, and its full backup has 73 GB. The base is parsed twice, once for its lines and once for lost IDs.

A store never forgets an ID, so the file has no deletions. A member that lacks an ID of the base has lost data, and the command fails.
