# A dispute never reached the flagger's staff

**Found** by the independent tester of the store's leads, a model, and by the testers of the store and of histories: a dispute that arrived during or just before another's suspension was never listed. It closed with `flagged_by` 0, or counted a flagger that could not review it.

**Cause.** The flag at arrival was the level, which a suspension makes 0. The search took only live reports, and dropped the dispute if it found none.

**Fix.** A suspended flag counts as a flag at arrival. Every flagged receipt becomes a matched dispute, also if its reports are gone by the end of the search.

**Test.** `dispute_during_a_suspension_is_listed_and_counted` and `dispute_is_listed_although_its_report_is_retracted_during_the_search`.
