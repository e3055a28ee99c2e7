# `attest` printed a timeout instead of the node's refusal

**Found by** the independent tester of authentication, a model. After a reboot without aggregators, the command never showed the 503 that names `http.recovery_token`.

**Cause.** Since a revoked token may not attest, the node waits 3 s for the aggregators. The command waited 3 s for the node.

**Fix.** The command waits 10 s, and returns at the first acceptance, so a node that does not respond delays only a failure.

**Test.** `attest_prints_the_refusal_of_a_node_without_aggregators`.
