# A node trusted a generation that only had the number of the one that it knew

**Found by** a developer, a model, by reading [an earlier fix](absent-node-accepts-revoked-token.md).

**How it showed.** With five store nodes in one process: one prepared generation 512, read the fence and stopped. The others revoked a token, returned on earlier disks without markers or aggregators, and were falsely attested.
They started another generation 512. The fifth node joined it, and accepted the revoked token.

**Cause.** The marker recorded the generation of the node's vote at its last read of the fence. Only log entries tell two generations with one number apart: a node with entries of one is not admitted to the other.

**Fix.** The marker records the generation of the log's last entry, and forgets the read when that changes, as by a truncation or a quarantine. The same five nodes then refused the token.

**Test.** `fence_read_counts_only_while_the_log_has_an_entry_of_its_generation`.

**Cost.** In a group of over three, the read must follow the generation's first entry instead of its preparation. The marker's format is unchanged.
