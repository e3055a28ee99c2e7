# An interrupted set-up command left hidden copies of secrets

**Found by** an independent tester of the operator's tools, a model.

**Symptom.** After SIGINT during `config renew`, `keys/.tmpXXXXXX` held a key share, which then outlived its refresh.

**Cause.** Only a destructor deleted the temporary file of an atomic write.

**Fix.** A secret is written and synced in a file without a name, as a backup is, and is then linked to its path.

**An attempt that did not suffice.** Each write of a secret first deletes the abandoned temporary files in its directory, including those of earlier releases. A running
write holds a lock on its own. That left a copy until the next write, and stays as the remedy for the cases below.

**Limit.** A link cannot replace a file, so a replacement has a temporary name between two consecutive system calls. On a file system without
unnamed files, such as NFS, it has one during the whole write.

**Tests.** `a_new_secret_never_has_a_temporary_name`, `a_private_write_removes_the_copies_of_interrupted_writes_only`, and for the limit
`known_issue_a_replacement_of_a_secret_has_a_temporary_name_before_its_rename`.
