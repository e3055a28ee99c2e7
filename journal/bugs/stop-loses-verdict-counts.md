# A stop of all nodes lost up to 10 s of verdict counts

**Found by** the independent tester of histories, a model.

**Symptom.** After SIGTERM to each of three nodes and a restart, the statistics had 40 of 120 verdicts.

**Cause.** The last save is a write to the store, which fails once the first node has stopped. The failure was ignored.

**Fix.** The node then writes its counts to a file, and its next process merges them. Rows are keyed by process and keep the higher counts, so a repeated merge changes nothing.
Without a majority, it attributes its last hits from its own replica, so that no identifier is written to that file.

**Cost.** One file. A hit of the last 10 s can count as `peer_only_hits` although a report that the replica had not applied yet names it.

**Tests.** `counts_survive_a_stop_of_all_nodes`, and `unsaved_counts_of_version_1_outlast_another_stop_without_a_save`.
