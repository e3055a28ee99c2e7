# One committee without a majority stopped the queries of all committees

**Found by** two independent testers, of membership changes and of queries, both models.

**How it showed.** While an added committee did not yet vote, or one of two had lost its majority, every query was refused, also retries that the healthy committee had answered.

**Cause.** A gateway blocked each query unless it had a route to every committee.

**Fix.** It tests only the committee that owns the query's ID. A node offers itself to its siblings, and passes `/readyz/queries`, while it reaches any committee. It returns a sibling's query
for another committee at once. `/readyz` still needs all of them.

**Test.** `a_committee_without_a_majority_stops_only_its_own_queries` in the simulator.
