# A stop hid the last acknowledged write for about a second

**Found by** the independent tester of covers, a model.

**Symptom.** A peer saw a new report in a live verdict. Its member read `safe` and stopped. For up to 0.9 s, complete verdicts were `clear` again.

**Cause.** A write is acknowledged once the relays have its minimum. Coordinators may use an earlier read of the minimums for 3 s, and do so until the inventories list the new version.
The node stopped answering at once.

**Fix.** At a shutdown, the store's leader closes its HTTP listener, but answers peers until 3 s after the release of its last write. By then every lease of an older version has ended.
Writes that siblings send after the signal do not extend the wait, which is at most 5 s. The query schedule and all frames are unchanged.

Asking the aggregators for their plans would end the wait sooner, but needs two messages, and misses a coordinator whose standby connection is down.

**Cost.** A leader's shutdown takes up to 3 s longer after a recent write. After a crash, and for a write that commits after the signal, a cover can still lag by the 3 s.

**Tests.** `every_plan_has_the_last_write_when_its_owner_stops_answering`, `only_writes_shortly_before_a_shutdown_delay_it` and `first_covered_verdict_after_a_stop_has_the_last_report`.
