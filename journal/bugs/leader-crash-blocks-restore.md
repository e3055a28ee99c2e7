# One crash of the leader blocked a restore

**Found by** an independent tester of the operator's tools, a model.

**How it showed.** The leader of a group that was behind was killed during a restore. It was never admitted again, so no write got its third copy.

**Cause.** Such a group admits no log that it would overwrite, and a failed leader's log ends with entries that were never committed.

**Fix.** It also admits a node whose applied entries are in its history, if the rest of the log is from one of its own leaders and does not reach the witness.

**Cost.** An old disk that is not current can lose entries that it had logged and not applied.

**Test.** `failed_leader_with_uncommitted_entries_rejoins_a_group_that_is_behind`.
