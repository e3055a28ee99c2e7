# A rebuild reset revisions, and a restore forgot an amended report's first content

**Found by** the independent tester of the store's leads, a model, and an independent tester of amendments, a model.

**How it showed.** After `import --rebuild` of an export, a delayed write of revision 2 replaced revision 3. After a restore, the retry of an amended report's original save got 409.

**Cause.** An export had no revision, and a backup had no checksum of the first content.

**Fix.** An export has `report_revision`, which only a rebuild saves. A backup carries the checksum behind the token proofs, and a restore stores it.

**Cost.** One more read for each amended report in a backup. Files of 0.6.0 have neither.

**Tests.** `only_a_rebuild_saves_the_revisions_of_an_export` and `original_save_of_an_amended_report_is_a_duplicate_after_a_restore`.
