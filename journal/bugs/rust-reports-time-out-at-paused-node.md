# A burst of reports timed out at a paused node

**Found by** an independent tester of the clients, a model, in 0.4.0.

**Symptom.** With one of five nodes paused, about 150 of 2,000 concurrent saves timed out without asking a healthy node.

**Cause.** Hedges are exempt from the budget once a node is silent, but only a new call started the probe that shows it. A denied hedge then waited
for another whole hedge delay.

**Fix.** An overdue attempt schedules a probe, and a denied hedge is tried again within 500 ms.

**Test.** `burst_of_reports_leaves_a_paused_node_within_a_second_of_the_hedge_delay` in `crates/client/tests/node_pool/main.rs`.
