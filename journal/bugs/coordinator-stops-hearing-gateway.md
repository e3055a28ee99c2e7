# A gateway kept submitting to a coordinator that no longer heard it

**Found by** the project's promise check.

**Symptom.** After a link had failed in one direction, that coordinator's queries were refused for up to 1.3 s.

**Cause.** The coordinator still sends batches, so its link is never silent. Only an unanswered OPRF request made it suspect.

**Fix.** A query that times out without any share causes a ping, and the coordinator is suspect once that is 100 ms overdue. Queries are then refused for under 0.5 s.
No ping is sent if the node has replied to anything in the last 100 ms, or while the gateway is congested.

**Attempts.** Timing every ping, and pinging without those two exceptions, each failed the simulator's test at twice the capacity.

**Test.** `a_coordinator_that_sends_batches_but_receives_nothing_is_avoided_within_500_ms` in the simulator.
