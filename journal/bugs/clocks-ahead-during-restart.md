# Clocks that are ahead during a restart cause 31 s of refusals

**Found by** the simulator's system schedules, at seed 29, after other changes had redrawn them. It is open.

**Symptom.** Both nodes of a member lose power, and start again. All clocks jump 8 h ahead, most aggregators restart without markers, and the clocks are corrected 2 s later.
That member gets provisional refusals until 31 s after its last save, which is 27 s after the last fault. Other members serve.

**Cause.** A node that has not heard the earlier runs suspects the IDs from its last save until the present, but for at most 30 s. With clocks that are ahead it takes all 30 s, and keeps them after a step back.
The first guess, that the node had started under the wrong clocks, was wrong for this seed: its first reading was right. That order has the same result.

**No fix keeps P7.** A node has saved at time T. It then reads T + 1 s, a day later, and T + 4 s. These histories give it the same inputs:

1. The second reading is wrong. The ID at T + 25 s is new.
2. Only the second reading is right. The sibling has answered that ID a day ago, the aggregators are on disks from T, and the clocks have booted at their last saved time.

| option | result |
|---|---|
| After a step forward, end the range at the first reading plus the monotonic time since | Built. Seed 29 passes, but the ID of the second history gets a new answer: `clocks_that_are_behind_twice_reopen_no_id_within_30_s_of_the_last_save` fails. |
| Lower the range after a step back | Rejected on paper: the same second answer. |
| A limit of 15 s instead of 30 s | Rejected on paper: it reopens that ID too, and a volume that stalls for 5 s would stop a node's queries. |
| A final 410 for earlier IDs during the refusal | Rejected on paper: the schedule would pass, and new queries would still be refused. |

**The check was wrong.** The schedules required a final answer to every retry within 20 s, although `clocks_that_boot_far_ahead_after_a_power_failure_stop_no_later_query` already allowed this refusal.
The 20 s still apply. A retry that misses them now gets one more attempt, at the end of the refusal, and only if all of these hold:

- The schedule has put most aggregators' clocks over 20 s ahead, and has crashed an aggregator and a node of that member.
- Every node of that member reports a refusal without a loss.
- Each ends at most 31 s after the clocks went ahead, plus twice the 2 s by which the schedule's clients are ahead.

No seed, draw or workload has changed.

**Test.** `known_issue_clocks_that_are_ahead_during_a_restart_refuse_new_ids_after_their_correction` is expected to fail.

**An added committee needs no crash of the member.** Two of 5,000 system schedules with `--homes` (seeds 13205 and 14707, when that option was added) ended in the same refusal, in the added committee alone, at members that had not
crashed. Both also failed with the hash instead of homes. All clocks were 14 or 22 hours ahead, and aggregators had crashed. The likely cause is that a gateway admits no run of an added committee before it has heard the older ones,
and so has "not heard the earlier runs". The check was not widened, so such a seed still counts as a violation.

**Review.** An independent reviewer, a model, read the changed check. The safety checks and the limits for votes and new queries are unchanged. For retries it is weaker than before, by the documented refusal.
The conditions do not require the crashes to coincide with the clock error, and they read the refusal from the node under test, but the end is bounded by the schedule's own record, and a retry must then get its final answer.
