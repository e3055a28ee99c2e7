# No node coordinated a recovery while one link was missing

**Found by** an independent tester of the store, a model.

**How it showed.** Node 0 was replaced at a new address, and node 1 restarted with that address, as documented. The store stayed down.

**Cause.** Each node left the recovery to the lowest of the participants that it reached. That node reached fewer, and could not act.

**Fix.** Any participant acts once it has found the same participants for 4 s for each lower node.
Exchanging each node's links would be faster, but changes the wire format.

**A failed attempt.** The delay first counted from the loss of the leader. If a recovery became possible later, all participants acted
at once. That is safe, but left a prepared generation, which needs every node. A second tester, a model, saw it in 7 of 12 recoveries.

**Cost.** That recovery takes 4 s or more.

**Tests.** `attested_majority_recovers_although_the_lowest_node_reaches_only_one_of_them`, `takeover_waits_from_when_a_recovery_becomes_possible`.
