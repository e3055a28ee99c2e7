# The migration of a suspension took the revision of a later amendment

**Found** by the independent tester of restores, a model: after a full backup of 0.6.0 from during a suspension, the differential one with an amendment was a conflict. The removed identifier was flagged again.

**Cause.** The migration gives a report its own expiry back under the next revision, which 0.6.0 may have given to an amendment.

**Fix.** The migration records the revision that it has made. A restored report or a write copy with that number and other content replaces it, once.
Keeping the old number was rejected: every backup from before the migration would then conflict with the store.

**Cost.** One small row for each migrated report, which is never deleted. No backup has it, so the conflict remains, with exit status 1, if a new backup of the migrated report is restored before the later one of 0.6.0.

**Test.** `restored_amendment_replaces_the_migrated_revision_of_the_same_number`.
