# A restarted holder node was ready without an absent owner's table

**Found by** an independent tester of standby answers, a model.

**Symptom.** Rolling restarts that waited for `/readyz` lost the last copy of a table, and the owner stayed uncovered until it returned.

**Causes and fixes.**

- A relay took an owner for present if any of its nodes was connected, even one without a quorum. It now also requires a minimum from the owner in the last 2 s.
- The node ended its catch-up on the first status of any relay, even a restarted one that offers nothing. It now needs a majority of relays with a current read.
- While a weaker manifest suspended an owner's cover, relays chose no version and so offered none. They now choose and offer it, and leave it out of the plan.

**Cost.** After a start of the whole consortium, member nodes are ready only once the relays have recovered.

**Tests.** `rolling_restart_keeps_an_owner_covered_that_is_connected_but_has_no_leader`, `status_of_a_restarted_relay_does_not_end_the_catch_up` and
`rolling_restart_keeps_the_tables_of_an_owner_that_a_weaker_manifest_suspends` in crates/publishing/tests/simulation.
