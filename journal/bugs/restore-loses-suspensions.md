# A restore expired suspended reports for good, and revived a revoked `config`

**Found by** reading the manual's own list of what a backup lacks.

## Disputes

A suspension is an amendment of the expiry, and only the dispute's row has the former one. Backups had no such rows.

| option | finding |
|---|---|
| back up the former expiry instead | The report would count again although its member has suspended it, and a dispute that relays no longer list would never be decided. |
| **back up own and matched disputes** | Chosen. Each page is encrypted for its member, since it has tokens and secrets, so a plaintext backup reveals nothing more. |

A backup is no snapshot, so a decision can fall between the read of a report and that of its dispute. The disputes are therefore read last, and each keeps the revision that
its decision has changed. A restore repeats the change for a report at or before that revision. `restore_repeats_each_decision_that_followed_the_backup_of_the_reports` tries every such pair of positions.

## The token `config`

It must be valid on empty disks, to run the restore. The fence had its revocation under the number of the lost history, but nothing read that afterwards. A backup now has its
history's number, and the last step of a restore revokes `config` if the fence has a revocation since. A backup without tokens has no number, and takes the previous history.

## The audit log

Backups lacked it until format 4. A restore now [appends its entries](../design/merging-backups.md#the-audit-log) to the new log. `audit_log_survives_a_restore_onto_empty_disks` and
`audit_entry_is_restored_once_through_any_number_of_logs` show that. It makes a backup larger by about 400 bytes for each request that has not been pruned.
