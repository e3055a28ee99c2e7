# A recovery waited for cores at each page

**Found by** a developer, a model, after [the log's opening](slow-opening-after-takeovers.md) had been excluded as the cause.

**Symptom.** An aggregator with an intact disk needed 5 to 9 s to recover on a saturated machine.

**Cause.** Sources read each page on a thread with niceness 10. A page then took up to 1.6 s instead of about 0.06 s, and one is in flight at a time.
The guess that the recovering acceptor's own jobs had that priority too was wrong: they were marked as bulk work, but the driver ignored that.

**Fix.** Pages are read on the pool that runs the votes.

**Test.** `recovery_pages_are_read_on_the_threads_of_votes`.

## Measurements

Five aggregators, six members and 16 busy loops shared 4 cores, on a machine with a load average of over 150. One debug build with optimizations switched between the two pools at each restart.

| queries/s, disk | until ready, before, s | after, s | timeouts in 8 s, before | after |
|---|---|---|---|---|
| 4,000 (overload), intact | 4.6, 7.5, 4.2 | 2.8, 4.6, 2.0 | 626, 2,815, 4,486 | 1,204, 9,890, 2,901 |
| 900, intact | 2.4, 2.2, 2.2, 2.8 | 2.3, 2.0, 2.3, 2.6 | 320, 0, 0, 2,745 | 0, 0, 18, 6,673 |
| 1,200, empty | 7.7, 7.1, 9.8 | 3.0, 3.7, 3.7 | 841, 9, 211 | 51, 667, 112 |

**Cost.** None shows, but the noise would hide a small one. In the first two rows other work took the same cores, and the two worst runs are with the fix: in both, the timeouts continued long after the last page.
An [earlier measurement](../design/aggregator-recovery.md#serving-a-recovery-at-peak-load) found no delay even with pages on the voting thread. A CPU quota no longer paces the pages.
