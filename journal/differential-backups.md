# Differential backups

**Problem.** A daily backup of the largest member is extrapolated to 52 GB and 35 minutes, and token proofs add about 65 bytes for each identifier. The target was under 1 GB a day.

| option | finding |
|---|---|
| the log since a position | A compaction purges the log daily, and a position means nothing in a later history. |
| a row from log index to report ID | It would also save the time, but adds a fifth row to each report on the import's limiting thread. Not built. |
| **compare the export with a full backup** | Both are in order of ID, so it streams. It needs no change in the store, and cannot miss a kind of change. |

The base is always a full backup, so a restore needs two files and no chain. It sends the base first, so that the later service levels win.
A differential backup grows by about 400 bytes for each new report: by calculation 0.35 GB a day for the largest member. It saves no time.

A store never forgets an ID, so the file has no deletions. A member that lacks an ID of the base has lost data, and the command fails.
