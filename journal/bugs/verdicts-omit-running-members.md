# Verdicts omit running members that could be covered (open)

**Found by** the project's promise check and benchmarks.

**Symptom.** At the peak, 0.2 to 0.8% of the verdicts have `complete: false` without any fault, so one identifier can get different verdicts. A partial partition leaves out more.

**Causes,** from a log of every member that a simulated coordinator closed a query without:

- *On quiet machines, a cover misses the cut-off by a few milliseconds.* A member stalls. Its other nodes are asked about 48 ms after the batch, its holders 8 ms later,
  and the cut-off is at about 83 ms. Queries whose cut-offs are within 4 ms also share the earliest one.
- *On noisy machines and in a partition, the query itself is late.* It reaches its coordinator, often its second, less than a round trip before its cut-off. It is closed
  as soon as k members count, without the farther ones. Waiting for those would mostly give a refusal instead.

**Attempts.** The table has fractions of incomplete verdicts: `quiet` at 12,000 queries/s with all members and 6 seeds, and `noisy` with seeds 8 to 23.

| change | `quiet` | `noisy` | its lost queries | failed test, on its own seeds |
|---|---|---|---|---|
| none | 0.17% | 0.82% | 0.009% | |
| ask holders together with the other nodes if the cut-off is near | 0.12% | 0.57% | 0.014% | packet loss: 0.99935 of the queries have a verdict, against 0.9995 |
| close each query at its own cut-off | 0.12% | 0.45% | 0.018% | noisy machines: just under 0.9999 |
| both | 0.06% | 0.36% | 0.011% | noisy machines: 0.99987 |
| a least opening margin of 20 ms instead of 27 | 0.17% | not run | | not run: the measured margin does not fall that far in a short run |

None was kept. They remove up to two thirds of the omissions, but not the causes, and each misses a limit on lost queries. The differences in those losses are
close to the noise between seeds, so the two changes together are the best lead. Only a refusal in place of every such verdict would end them.

**Partly fixed** by [spare nodes, and covers that are scheduled from the cut-off](../design/hedge-schedule.md). They removed the omissions of the simulated `quiet` on four seeds, and over half of those under pauses.
A query that reaches its batch under about 70 ms before its cut-off still often omits a member.

**Tests.** `known_issue_verdicts_omit_running_members_at_the_peak` and `known_issue_verdicts_omit_running_members_during_a_partial_partition` in the simulator,
and `rolling_restart_omits_members` in `tests/known_issues`, which are expected to fail.
