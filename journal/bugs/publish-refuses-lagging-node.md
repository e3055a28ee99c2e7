# `manifest publish` could not update a lagging node past a started committee

**Found by** an independent tester of membership changes, a model, in 0.4.0.

**Symptom.** A node that had missed an added committee and a CA rotation trusted no aggregator. `manifest publish` refused to send it the versions,
because the routing entry was less than 60 s ahead, although all other nodes had it.

**Cause.** The notice was checked for each version that the one node lacked.

**Fix.** The command first reads every listed node's version, and checks the notice only of versions that none of them has. The error says to list
a node that has the version. Siblings still do not offer versions to each other.

**Test.** `a_past_routing_entry_is_sent_to_a_lagging_node_once_another_has_it` in `crates/nilhaven/tests/end_to_end/consortium/publishing.rs`.
