# Retracting a save that was never committed left its content in a log's files

Found by an independent tester of the store, a model, by reading the code. It was not seen on real processes.

**Cause.** A save that gets 503 may be in the files of a former leader's log, although no state has it. Its retraction then found an unknown ID, and scheduled no compaction.

**Fix.** Every retraction that writes a tombstone schedules one. That costs a compaction after the retraction of a mistyped ID, and after a restore with retractions.

**Test.** `retraction_of_an_unknown_id_schedules_a_compaction`.
