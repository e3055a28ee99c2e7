# A leader never handed over to a sibling with a slower disk

**Found by** the independent tester of the fixes, a model.

**How it showed.** A leader lost its links to the aggregators while both followers' syncs took 450 to 800 ms. With two saves a second, none succeeded in 40 s, and 8 to 11 handovers failed.

**Cause.** The successor always lacked the newest entry. `openraft` waits 320 ms for that sync, and then refuses the transfer. The old leader campaigned at once, and won.

**Fix.** The leader proposes nothing until the successor has its whole log, for up to 2 s. It still grants leases meanwhile. It then starts no election for 2 s, while the successor syncs its votes.
A leader that shuts down, or whose disk has stalled, does neither.

**Result.** On processes, one handover sufficed, and the first save succeeded 3.5 to 5 s after the fault.

**Cost.** A handover pauses writes for up to 2 s longer. If the successor fails just then, the old leader campaigns up to 2 s later.

**Test.** `leader_hands_over_to_a_slower_disk_during_continuous_writes`.
