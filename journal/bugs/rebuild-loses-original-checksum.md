# After a rebuild from an export, a restore reports a false conflict

**Found** by the model test, which a model wrote. A report was backed up, amended and exported, and the store was rebuilt from the export. A restore of the backup then kept the amendment, as it should,
but exited with 1 and "the member has other content". A late retry of the original save gets 409 likewise.

**Cause.** The store recognizes the original save of an amended report by a checksum. A backup has it, and an export does not, so the store cannot tell that save from another report under the same ID.

**Fix.** An export has the report's [provenance](../design/report-provenance.md) in `report_provenance`, and `import --rebuild` sends it as a restore does.
Calling the save a duplicate was rejected: another report under that ID would be acknowledged and dropped.

**Test.** `backup_from_before_an_amendment_restores_after_a_rebuild`. The model test had accepted a conflict for any ID once one report lacked its checksum, and now accepts none.
