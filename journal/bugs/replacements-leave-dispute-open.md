# A dispute stayed open after most aggregators were replaced

**Found** by an independent tester of the core, a model: two of three aggregators were replaced during a review period, and the dispute stayed `open` with every member running.

**Cause.** Votes are masked under the notice's manifest version, whose seeds a replacement lacks.

**Fix.** The dispute is `cancelled` once fewer than a threshold of that version's aggregators remain, so the disputer can open another. Flaggers still get it.

**Cost.** There is still no count. Masking under a newer version would need all members to agree on one, and was not tried.

**Test.** `count_needs_a_threshold_of_the_aggregators_of_its_version`.
