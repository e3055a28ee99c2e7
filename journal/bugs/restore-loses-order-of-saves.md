# A restore loses the order of the saves

**Found** by the independent checker of recorded histories, a model. It is open. After a restore onto empty disks, `GET /v1/reports?order=newest` lists the reports in the order of the restore, which is about that of their IDs. No report or verdict is affected.

**Cause.** The order exists only in a ring of the 10,000 newest IDs, which no backup has. Records have no sequence number or time of their save.

**A fix that was not built.** Backups, their differences and followed segments would each need the ring, and a restore a new write that merges it with later saves. Sorting by `confirmed_at` instead would give another order than the documented one.

**Test.** `known_issue_restore_loses_the_order_of_the_saves`, an expected failure.
