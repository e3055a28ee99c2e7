# Restoring retracted IDs in batches

**Problem.** `restore` sent one request for each retracted or purged ID, and managed 330 a second in release 0.5.0. Tombstones are permanent, so a year's purges of the largest member would take 10 days.

**Change.** `POST /v1/retraction-restores` takes 1,000 IDs. They use the import queue, so live writes do not queue behind them, and count as no import volume.

**A trap.** Each retraction follows the save of an empty report. The writer divides operations by size, and could end a log entry between the two; a failure there would leave an empty report. `build_retraction_batches` divides by pairs first.

**Measured** into a running store of three nodes, at a load average of 5 to 14, not alternately. Before, with an optimized build, 2,000 IDs had not finished after 25 s: under 80/s, in one run.
After, with a debug build, 200,000 IDs went at 28,100, 28,100 and 31,600/s. **The target of 50,000/s is not shown.** The suspected limit is the wait for publication, with 32 batches in flight.
Not measured: an optimized build, a higher `--concurrency`, and a store that is behind, which does not wait for publication.
