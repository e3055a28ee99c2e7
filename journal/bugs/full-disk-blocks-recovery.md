# A full disk blocked the recovery of the other nodes

**Found by** an independent tester of the store, a model.

**How it showed.** With one full disk of three, a restart of another node stopped the store, also after the full node was stopped.

**Cause.** A node wrote nothing to open its storage or to freeze, so it took part, and failed only after the others had prepared a
generation. A prepared generation without an entry needs every node.

**Fix.** A node writes its vote again when it opens its storage and before it reports a freeze. One that cannot is missing.

The limit behind it remains: a crash between preparing a generation and admitting its voters needs every node, or an empty replacement.
The missing node may have founded that generation, and then leads it alone and grants leases. Recording the founder in the preparation
would cover only the cases in which the founder is present, and would change the wire format.

**Cost.** One more sync in each start and recovery.

**Tests.** `attested_majority_recovers_beside_a_running_node_whose_disk_refuses_writes`. The limit was [lifted later](prepared-generation-needs-every-node.md).
