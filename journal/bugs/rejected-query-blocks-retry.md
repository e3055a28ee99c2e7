# A refusal under `require_complete` blocked the retry

**Found by** the independent tester of queries, a model.

**Symptom.** While the committee rotated, 22 to 39% of the retries without the option got `quorum_unreachable`.

**Cause.** The first coordinator dropped the query, but its promises kept every other coordinator out for 200 ms.

**Fix.** A coordinator that rejects prepared queries for a shortfall tells the acceptors, which release those promises. They still bound the ballot.

**Cost.** One message to each acceptor for each such batch.

**Test.** `a_rejected_query_lets_another_coordinator_prepare_at_once`.
