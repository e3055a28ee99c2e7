# A refusal became final by another version's k

**Found by** a model that looked for the causes of other finds, by reading.

**How it showed.** For 3 s after a version raised k above the number of connected members, a query of the earlier version that lacked responders only for a moment got a final refusal.

**Cause.** Aggregators count connected members against the newest manifest, and the result applied to batches of every version.

**Fix.** Only a batch of the newest version can be refused finally. A retry of any other runs under the newest within 3 s.

**Test.** `only_a_batch_of_the_newest_version_is_refused_finally`.
