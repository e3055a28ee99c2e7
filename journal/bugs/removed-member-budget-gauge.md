# A removed member's budget gauge kept its last value

**Found by** a model that looked for the causes of other finds, by reading. The budget alert of a member that was removed for its use would fire until the aggregator restarted.

**Cause.** The node set `oprf_budget_used_ratio` only for the members of the newest manifest, and the recorder keeps every series.

**Fix.** The series of a member that has left falls to 0. It disappears at the next start.

**Test.** `budget_gauge_of_a_removed_member_falls_to_zero`.
