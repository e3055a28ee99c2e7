# A sibling answered from replaced aggregators

**Found by** the independent tester of the queries' leads, a model.

**Symptom.** Two of three aggregators were replaced during a partition, and kept running. A node that knew the replacements forwarded a query to its uplink node, which still used the old processes. The retry got another verdict.

**Cause.** Each node retired runs only by its own links.

**Fix.** Siblings send each other their retired runs and the restart of their last loss, ahead of any forwarded query. A node counts no such run, and none while it has not seen that restart.
A node also rejects a sibling's answer to an ID that has become suspect since it was forwarded.

**Cost.** One small message with each ping between siblings.

**Test.** `replaced_majority_forms_no_quorum_once_a_sibling_knows_the_replacements`.

**What stays.** A node that reaches only the replaced majority gets exactly the messages of a partition, in which it must answer. No fix exists that keeps a majority available:
`known_issue_a_replaced_majority_that_still_runs_forms_a_quorum_for_a_node_without_siblings`.
