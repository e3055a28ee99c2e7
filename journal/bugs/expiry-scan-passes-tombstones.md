# After a higher maximum report age, each expiry stalled the store

**Found by** the independent tester of the store, a model.

**Symptom.** With 2 million reports, 22 to 25 of 25 saves failed for minutes after the sweep had ended.

**Cause.** Each due expiry read the next 1,025 rows of the expiry order, however far ahead. The sweep had left a tombstone for each report there. Retractions and amendments leave them too.

**Fix.** A scan starts at the first time that can have an entry, and reads only up to the first entry that is not due. The progress counts the deleted entries ahead of the cursor.
While they exceed 16,384, a scan ends at the next midnight, which then stands for the next expiry time. A limit on the tombstones themselves would differ between replicas.

**Cost.** One scan can still pass a day's tombstones. Until the time of the last deleted entry, such a store logs a command at each midnight and each noon, and is uncertain while a doubt about the time spans a midnight.
Tombstones from before the upgrade are not counted. A backward scan, after a corrected clock, has no such end.

**Test.** `scans_end_before_the_deleted_expiry_entries_of_later_days`.
