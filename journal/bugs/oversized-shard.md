# A rotation after an import built a shard larger than a frame

**Found by** an independent tester of standby answers, a model.

**Symptom.** After an import of 3 million identifiers, the relays closed the leader's connections over a shard of 18 MB, and cover resumed 16 s late.

**Cause.** A rotation that came due during the import ran before the next read, with the layout of the small store: one shard for all buckets.
The build then raised its capacity without limit.

**Fix.** No shard is scheduled between an import and the next read, and a build fails if its table exceeds 15 MiB. The other messages are bounded:
a version has at most 262,144 changes and 4,096 shard references, a receipt 4,096 IDs, and an inventory or a read one entry for each member.

**Cost.** None.

**Tests.** `rotation_that_is_due_after_an_import_waits_for_the_new_layout` and `shard_that_exceeds_a_frame_is_not_built` in crates/publishing.
