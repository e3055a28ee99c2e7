# An independent test of levels and amendments

A model that had written neither the [scoring queue](../design/scoring-queue.md) nor the [amendments](../design/amendments.md) ran them on real processes, with a Python scoring service.

## Fixed

| finding | cause and fix |
|---|---|
| A node hung for good after its whole member was killed during amendments and queries. None of five runs got past its first such kill. | The responder holds the protocol node's mutex during a lookup. With an overdue pending level, the lookup called the relay check, which takes that mutex. Lookups now read the check's result at the last lease. Afterwards, 12 of 12 such kills recovered. |
| A late retry of an amendment got 409, and left the replaced content in the log, with no compaction due. | Only a save's retry recorded an erasure. Found by reading, like the next. |
| An amendment kept the former tokens of a removed identifier. | Only a retraction deleted that row. |

The store's tests missed the deadlock because their relay check takes no lock. The first reproduction missed it too, with six restarts: it sent no queries.
The first guess, that activation and readiness wait for each other, was wrong; a backtrace showed the cause.

## What stays open

A backup lacks the checksum of an amended report's original content. After a restore onto empty disks, the original save is a conflict; onto old disks it is a duplicate.
Treating a missing checksum as a match would silently drop another case that reuses the ID. The fix is a further field in the backup and in the restore's requests.

## Corrected in the manual

- A service that finds cases by an upper-case UDID kept its levels through the upgrade from 0.5.0 and a rescoring. An amendment of the category, or a restore, changed the form, and the level fell from 4 to the service's fallback of 2. The upgrade step had named only new reports.
- The checksum outlives the replaced content, and has more bits than a national phone number.
- A hanging identifier delays others if the service has few threads. One of 900 slept for 12 s, with the default timeout:

| threads | 0.5.0 | now |
|---|---|---|
| 2 | 3 unscored after 100 s | only that one after 13 s |
| 1 | 5 unscored after 96 s | 3 after 49 s; two of them were wrongly counted as failing, and scored after 77 s and 148 s |

## The cost of the queue

An import of 100,000 identifiers into three nodes, and the next three minutes. These are single runs on a busy machine, and the new executable is a test build, so only the bytes compare well.

| | 0.5.0 | now |
|---|---|---|
| import | 4.5 s | 6.4 s |
| items sent to the service | 732,000 | 563,000 |
| written by each node | 60 MB | 260 MB |
| CPU time of the leader, and of a follower | 26 s, 5 s | 41 s, 19 s |

## What held

- Revisions, levels and victims through HTTP, the command line and Python. Revision 0 gets 422, and an unknown ID 404.
- During 52 amendments, with four kills of the leader and 12 of all nodes, all 3,914 verdicts were complete, had the service's level for the identifier that stayed, and 0 for the victim.
- After a compaction, no file of any node had a replaced identifier.
- Amendments before and after an expiry, and of staged reports, live and covered.
- Export and import in both formats, a rebuild from CSV, and restores onto old and empty disks.
- An upgrade from 0.5.0 after a kill, with the service down and one identifier unscored.
- A rescoring during an outage of one, two or all relays, or of two other members: no verdict returned to the replaced level.

## The changed tests

Both tests of delegated calls fail without the hold. `sweep_counts_as_complete_only_once_its_levels_are_published` had become too weak: it passed with the write gate's result ignored,
because the level and the end of the sweep now call the gate once each. It fails on that change again. The other changes follow from the design, by reading.
