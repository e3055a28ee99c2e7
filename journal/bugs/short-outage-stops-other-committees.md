# Members that were connected but not ready made refusals final

**Found by** the independent tester of the fixes, a model.

**Symptom.** All aggregator nodes of two committees stopped for 4 s, and only committee 1 returned. Its queries got a final `too_few_responders`, although
every member was running and had links.

**Cause.** Since the fix of [an abandoned group's answers](abandoned-group-answers-live.md), such a member offers no scores until it has committee 0's witness.
Coordinators counted only ready members as connected. The same held for a member whose store recovers, or that has just reconnected.

**Fix.** A member with any connected node counts, up to k. The simulator's checker had the same mistake, and now counts every ping.

All final refusals in the first 100 system schedules were of this kind, and none of 600 has another. The assertion that a schedule has one therefore moved to 100 further
schedules, in which members stay down for longer.

**Cost.** While members are connected but not ready, clients retry instead of getting a final refusal. They still give no verdict until committee 0 has a majority, as in release 0.4.0.

**Tests.** `a_refusal_is_provisional_while_k_members_are_connected_but_not_ready`, `member_outage_schedules_have_final_refusals_but_no_violation`.

## What stays open

The member's nodes and committee 1 see the same whether committee 0 was down, or ran beyond a partition and stored a new history of that member. In the second case, a verdict would lack acknowledged reports.

| option | result, on paper |
|---|---|
| exempt an isolation that ends at a node which has just started, or allow a longer one | restores the abandoned group's wrong answers |
| store each new history at every committee | would fix it, but needs new messages and a recovery of that record in each committee; a restore would need all committees |

The script `short_outage_stops_other_committees` is expected to fail.
