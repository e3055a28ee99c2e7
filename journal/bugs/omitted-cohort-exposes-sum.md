# A verdict that omits a cohort exposes that cohort's sum

**Found by** an independent tester of privacy, a model, in 0.4.0. It is open. Another model checked the tester's argument, by reasoning and by rerunning its cases.

**Symptom.** Two verdicts differ by a pair's `score_sum` and `flagged_by`, and extreme values give both levels.

| claim | check |
|---|---|
| No exact sum hides extreme values. | Right. Of a pair's tallies, exactly (0, 0), (2, 2) and (8, 2) have one preimage. The case of 0 needs no subtraction: every `clear` verdict shows it for all members. |
| If sums over a set and over a subset are both returned, the sum over the rest follows. | Right, and hiding the member count would not help, since the sums still differ. [Other rules](../design/cohorts.md) that omit fewer members reveal more. |
| Refusing every incomplete sum is a full fix. | Right within one version. But one uncovered member would then refuse every query, which is what a quorum of k exists to avoid. A consortium that wants this can set `cohort_size` to its member count. |
| A querier can provoke it by delaying its links. | The tester's case no longer shows it: in one run, all 106 verdicts were complete. A [slow member is now covered](slow-member-not-covered.md). By reading, a modified gateway can still name a cut-off between two members' responses. |

**Not built.** A coordinator could ignore a cut-off that leaves no time for a cover. That takes two round trips to the members, so distant queriers would
get refusals where they now get verdicts, and a real absence would still expose the sum.

A second reading, with the developer of the query schedule, a model, found no cheaper form. A coordinator cannot tell a modified gateway from a distant one, since the gateway can delay its own link.
A floor on the cut-off makes an honest late query miss its deadline. Proposing only complete sums before the floor turns its incomplete verdict into a refusal. Both give up the promised answer with k members,
and leave the sum exposed at each uncovered absence. Neither was run, because the schedule's timing tests could not be repeated in time.

**Fixed** are the omissions that need no fault: those [around a change of members](member-change-isolates-mate.md).

**Test.** The known issue `uncovered_member_exposes_cohort`.
