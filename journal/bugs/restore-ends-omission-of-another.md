# A restore ended the omission of another one

**Found** by the independent tester of restores, a model. Any restore that ended, even of an empty backup, made verdicts count the member while another restore was running or interrupted. Complete verdicts then counted a part of a backup.
A store that was behind had the same fault, because the restore accepts the loss. An interrupt printed no warning, and no metric named the state.

**Cause.** The state was one bit, which named no restore.

**Fix.** Each partial batch and the completion name their backup, by the hash of its header, and the store keeps the set of unfinished ones. A completion ends only its own, and the command warns of the others.
`accept-loss` ends all, unless it has the generation ID of a restore. A followed directory grows between an interrupted restore and its repetition, so it has the ID of its first file and a version: its number of files and its audit head.
SIGINT and SIGTERM print a warning, and `nilhaven_replica_restore_unfinished` has an alert.

| option | finding |
|---|---|
| a random ID for each run | A repeated restore could not end the omission of the interrupted one. |
| a hash of all headers | The follower rewrites the last header each second. |

**Cost.** About 10 bytes in the log for each restored report. After an abandoned restore, that of another backup no longer suffices: the operator runs `accept-loss`.

**Tests.** `restore_does_not_end_the_omission_of_an_interrupted_restore`, `interrupted_restore_warns_of_the_omission` and `storage::unfinished_restores`.
