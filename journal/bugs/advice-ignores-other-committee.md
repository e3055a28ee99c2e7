# The maintenance advice ignored every committee but the first

**Found by** the independent tester of the queries' leads, a model.

**Symptom.** Committee 1 could not reach the relays, and so covered nobody. A member stopped at `safe`, and half of the verdicts omitted it.

**Cause.** Only the relays sent a prediction, each from its own links and cover plan.

**Fix.** Every aggregator node predicts. A committee's result is the best that a majority of its nodes predicts, and the advice is the worst of the committees' results.
Nodes of other committees also stopped sending offers, which members ignored.

**Cost.** The advice is `unknown` while most nodes of a routed committee are down, also before that committee's routing starts. Each status of another committee has 3 more bytes.

**Test.** `stop_is_safe_only_while_a_majority_of_every_committee_says_so`.
