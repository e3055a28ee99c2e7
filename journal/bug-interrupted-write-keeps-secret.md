# An interrupted set-up command left hidden copies of secrets

**Found by** an independent tester of the operator's tools, a model.

**Symptom.** After SIGINT during `config renew`, `keys/.tmpXXXXXX` held a key share, which then outlived its refresh.

**Cause.** Only a destructor deleted the temporary file of an atomic write.

**Fix.** Each write of a secret first deletes the abandoned temporary files in its directory, including those of earlier releases. A running
write holds a lock on its own. Replacing a share is such a write. Unnamed files, as in backups, would still need a name for the rename, and
would leave existing copies in place.

**Limit.** A copy stays beside its original, with mode 0600, until that next write.

**Tests.** `a_private_write_removes_the_copies_of_interrupted_writes_only` and `concurrent_writes_keep_each_others_temporary_files`.
