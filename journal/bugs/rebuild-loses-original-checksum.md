# After a rebuild from an export, a restore reports a false conflict

**Open.** No data is lost, and no verdict is wrong.

**Found** by the model test, which a model wrote. A report was backed up, amended and exported, and the store was rebuilt from the export. A restore of the backup then kept the amendment, as it should,
but exited with 1 and "the member has other content". A late retry of the original save gets 409 likewise.

**Cause.** The store recognizes the original save of an amended report by a checksum. A backup has it, and an export does not, so the store cannot tell that save from another report under the same ID.

| option | finding |
|---|---|
| call it a duplicate | Rejected: another report under that ID would be acknowledged and dropped. |
| export the checksum | Not tried, for lack of time. It needs a column in both export formats, and `import --rebuild` must send it as a restore does. |

**Test.** `known_issue_backup_from_before_an_amendment_restores_after_a_rebuild`. The model test allows that exit status in exactly this case, and still compares the contents.
