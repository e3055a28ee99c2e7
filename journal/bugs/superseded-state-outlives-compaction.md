# A superseded state outlived later compactions

**Found by** an independent tester of the store, a model, who saw it once after an injected disk error.

**Cause.** A node deletes its former state after it has received a snapshot. If that failed, only the next start tried again, so `compact` reported success while erased reports stayed on the disk.

**Fix.** The node remembers the path. A compaction deletes it, or fails and is repeated. Deleting every older state there was rejected, because one can still have a reader.

**Test.** `failed_removal_is_repeated_until_it_succeeds`. The disk error itself was not reproduced.
