# Routing by outcome

## Problem

A gateway ranked coordinators by their statuses alone. Three networks made it prefer one that gave it no verdict: [different slow members](../bugs/different-slow-members.md),
[slow links that add up](../bugs/near-coordinator-misses-deadline.md), and [a near coordinator without k members](../bugs/near-coordinator-lacks-members.md). Each further rule about statuses had caused the next of these bugs.

## Options

| option | outcome |
|---|---|
| more fields in a status | Rejected: whether k members count also depends on the querier, its cohort and the holders. |
| rank by recent outcomes, and use a bad coordinator again after 4 s | An earlier prototype. It lost 2.3 and 8.2% on the first two networks, since every retry sent a deadline's worth of queries. |
| the same with one trial query, at intervals that double from 2 to 16 s | Chosen. |
| count incomplete verdicts too | Not built. In the prototype, the trials made 2.5% of the verdicts incomplete where none had been. |
| delete the rule about round trips of over 77.5 ms | Not tried. Outcomes cost every gateway three queries and its trials, which is much at 5 queries/s. That rule costs none. |

Only the excess of losses over verdicts counts, up to six, so the verdicts that follow a pause undo its losses at once. If every coordinator fails, the other criteria decide as before.

A loss does not count during an overload, or under a client's own timeout. Nor does `TooFewResponders` while the aggregators' manifest versions differ from the query's:
it then keeps sums complete during a removal, and a gateway must not look for a coordinator that does not know of that yet.

## Result

| network | before | after |
|---|---|---|
| different slow members, simulated | 497 of 1,471 lost | under 1% after the first 2 s |
| slow links that add up, on real processes, one run | 1 to 12 of about 95 verdicts | 252 of 258 |

**Cost.** With round trips of 60 ms to all but one aggregator, nearly 90% of the queries miss the deadline. Gateways now try the near one even if it lacks a member, and
get incomplete verdicts in place of refusals. Two tests required that no query goes there. They still do at 40 and 50 ms, and at 60 ms unless the other coordinators lose over three quarters. Under 5% of the queries may then be lost at the near one.
