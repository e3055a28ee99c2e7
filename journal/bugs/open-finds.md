# Leads without a reproduction

The [known issues](../../docs/known-issues.md) list the reproduced bugs. Independent testers, all models, left these leads.

| part | lead | evidence |
|---|---|---|
| tokens | An upgraded node gave 401 for valid tokens for 0.3 s. It had two siblings of 0.4.0, and all three ran on old directories. | seen once |
| store | In a member of five, writes at healthy nodes failed for 6 s while one node's syncs took 1.5 s. | seen once. Six saves succeeded in a test with syncs of 1.8 s at the leader. |
| store | With delays of 300 to 700 ms on a leader's links to its siblings, an expired report counted for 5 to 7 s. | four sums. By the code, Raft refuses the leader's expiry entry on such links, and a node notices a lag of 5 s only at its next lease, up to 3 s later. |
| store | Restoring 30,000 retractions took 61 s on a current store, and 3 s on one that was behind. | seen once |
| queries | Lookups that a sibling forwards pass admission control, while local ones are exempt. | read |
| standby | A few verdicts were incomplete just after a cut between an aggregator and members had ended. | seen twice |
| status | `nilhaven status` exited with 0 while one member's wrong values caused most queries to be refused. | seen twice |
| upgrade | A member of 0.4.0 under a manifest of format 3 has its queries refused, while `/readyz` gives 200. | seen once |
| scoring | A sweep, a new leader or a retried call can commit the fallback level of an instance that has not polled yet. | read |
| scoring | A node that restarts during a restore's sweep may refuse its service's reads. | read; one try passed |
| upgrade | `has_budget_quorum` counts an aggregator that is down as having budget, which could hide a stalled scan until it returns. Counting it as exhausted would instead end an import for a cause that passes. A restart within a page spends that page's budget again. | read |
| upgrade | At `import_per_s` 20, a scan retried without a pause: about 57,000 refused elements for 500 reports. | seen once. By the code, each of up to 256 reports retries after 200 ms, without a backoff. |
| tokens | A superseded node still serves `GET /v1/tokens`, perhaps with an old list. | seen once |
| standby | A ready member withdrew its cover for 3.7 s, 15 s after a run's last fault. The cause was not traced. | seen once |
