# A failed `stat` could make a node delete its current database

Found by an independent tester of the store, a model, by reading the code. It was not seen on real processes.

**Cause.** The store took any error for a missing file. If that file was a database's `COMPLETE` marker, it opened an older copy and deleted the current one. The conversion of format 1 and the quarantine had the same tests.

**Fix.** They all fail on such an error, and the node tries again.

**Test.** `version_whose_completion_cannot_be_read_is_not_deleted`.
