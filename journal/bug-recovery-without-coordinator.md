# No node coordinated a recovery while one link was missing

**Found by** an independent tester of the store, a model.

**How it showed.** Node 0 was replaced at a new address, and node 1 restarted with that address, as documented. The store stayed down.

**Cause.** Each node left the recovery to the lowest of the participants that it reached. That node reached fewer, and could not act.

**Fix.** Any participant acts after 3 s without a leader, plus 4 s for each lower node. Concurrent attempts were already safe.
Exchanging each node's links would be faster, but changes the wire format.

**Cost.** That recovery takes 7 s or more.

**Test.** `attested_majority_recovers_although_the_lowest_node_reaches_only_one_of_them`.
