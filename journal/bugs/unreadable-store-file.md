# A store with an unreadable file was reopened for ever

**Found by** an independent tester of the store, a model.

**Symptom.** One file gave `EIO` on every read. The node never returned, and a member of three saved nothing.

**Cause.** Every error of the operating system counted as transient.

**Fix.** After four failures, and then at growing intervals, the node reads its log and state in full. If a file gives `EIO`, it quarantines its data as if that were corrupt. It does so only while
a majority of the nodes runs on usable data, so that a failing storage network quarantines no last copy.

**Cost.** A node with another lasting failure, such as a full disk, sometimes reads its whole store between two attempts.

**Test.** `only_an_io_error_makes_a_file_unreadable`. The whole recovery was run on real processes, with a preloaded library that fails the reads of one file.
