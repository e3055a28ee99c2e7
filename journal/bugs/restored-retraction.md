# A repeated retraction gave 404 after a restore

**Found by** an independent tester of the operator's tools, a model.

**Cause.** A restore sent only the retraction, so the store wrote the tombstone of an unknown ID.

**Fix.** A restored retraction saves an empty report in the same log entry, and so erases one. Release 0.4.0 applies those operations alike. Answering 200 for every tombstone was rejected, because the retry of a mistyped ID would succeed.

**Cost.** A backup does not tell the two kinds of tombstone apart, so after a restore both give 200.

**Test.** `retraction_can_be_repeated_after_its_restore`.
