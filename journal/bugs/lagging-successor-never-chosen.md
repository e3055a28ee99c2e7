# A leader never handed over to the only fit node if that lagged

**Found by** the independent tester of the operator's tools, a model.

**Symptom.** Two of three nodes lost the aggregators, and the third's syncs took 400 ms. At 10 saves a second, none succeeded in 40 s.

**Cause.** A successor needed what the leader had applied 500 ms earlier. The other two commit without it, so it always lagged by more, and the [pause of writes](handover-to-slow-disk.md) never began.

**Fix.** It may lag by 2 s, which is what that pause allows. A leader with a slow disk keeps the former limit, because it does not pause once its disk has stalled.
That alone made the two unfit nodes alternate, because each won the election while the successor synced its vote. An unfit follower now starts no election for 2 s after a transfer, like the old leader.

**Cost.** If the successor fails just then, and all other nodes are unfit, the election starts up to 2 s later.

**Test.** `leader_hands_over_to_the_only_fit_node_although_it_lags`.
