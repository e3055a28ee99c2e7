# A gateway keeps submitting to a coordinator that no longer hears it (open)

**Found by** the project's promise check.

**Symptom.** After a link has failed in one direction, that coordinator's queries are refused for up to 1.3 s.

**Cause.** The coordinator still sends batches, so its link is never silent. Only an unanswered OPRF request makes it suspect.

**Attempts.** Timing every ping failed the simulator's test at twice the capacity. With [probe-coordinator.patch](patches/probe-coordinator.patch), only a query that
ends without any share causes a ping, and the coordinator is suspect once that is 100 ms overdue. Queries were then lost for under 0.5 s, but the same test
had 3,436 verdicts against its limit of 3,500. Neither was kept.

**Test.** `known_issue_a_coordinator_that_sends_batches_but_receives_nothing_is_avoided_late` in the simulator's traces, which is expected to fail.
