# A repeated compaction could delete the files of a snapshot transfer

Found by an independent tester of the store, a model, by reading the code. It was not seen on real processes.

**Cause.** A compaction waits for the readers of the previous copy of a database before it deletes it. If a group recovery cancelled that wait, the next attempt began
by deleting every other copy. The reader would then miss a file, which counts as corruption.

**Fix.** The database remembers its previous copy, and a compaction starts only when that has no reader.

**Test.** `repeated_rewrite_keeps_the_files_of_a_reader`.
