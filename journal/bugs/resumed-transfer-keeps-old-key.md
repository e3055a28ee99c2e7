# A transfer that resumed after a key rotation kept the former key

**Found by** the independent tester of the store's leads, a model: `store.storage_key` never became the new ID.

**Cause.** The key was compared once, when Raft started. The partial state, under the former key, was installed later.

**Fix.** The compaction task also wakes for a state under another key. Write copies and quarantines are still not rewritten.

**Test.** `transfer_that_resumes_after_a_key_rotation_ends_under_the_new_key`.
