# A rejected request disturbed a valid one under the same ID

**Found by** an independent tester of queries, a model.

**How it showed.** A request with an identifier that only 0.3.0 accepted got 422. A valid request under the same ID got a false 409 or a refusal if it came at the same time, and often a refusal if it came just after.

**Cause.** The node first looks for an answer that 0.3.0 may have given, with a query that proposes no new value. A coordinator attached the valid query to that one, the gateway gave
its `NotDecided` to every request of the ID, and its abandoned promise made other coordinators wait for 200 ms.

**Fix.** An ordinary query replaces such a query at the coordinator, and ignores its rejection at the gateway. Its prepare has its own kind, whose promises make nobody wait. Acceptors of 0.4.0 still wait.

**Tests.** `an_ordinary_query_replaces_one_that_only_looks_for_a_value`, and the simulator's `a_request_that_only_looks_for_an_answer_does_not_disturb_a_new_query_of_its_id`.
