# Queries are refused if each aggregator is slow to other members

**Found by** the independent tester of the routing fixes, a model.

**How it shows.** With 6 members and k = 4, each of 3 aggregators has 150 or 300 ms to another pair of members. Then 30 to 50% of one member's queries get
provisional refusals, while the others get complete verdicts.

**Cause, from reading.** All coordinators reach equally many members, so gateways spread their queries. Whether k of those members count also depends on their cohorts, on the holders
that are near, and on the querier, which has no vote as a holder. A status says nothing about that.

**Attempt.** A coordinator that lacked a distant member replied `Unavailable`, so that the gateway submitted to the successor. The simulator lost 497 of 1,471 queries
both with and without it. On real processes at 300 ms, 38% were still refused, and now only at the deadline. By reading, the first coordinator's promises block the
successor, which preempts no coordinator that it still hears.

**Rejected without a trial.** Gateways could avoid a coordinator after its `TooFewResponders`. The same rejection keeps sums complete while a removal spreads, so they would
seek out the coordinator that does not know of it yet. Both fixes need a new message: one that releases the promises, or one that names the cause.

**Fix.** The rejected option, with the exception that it needed: [routing by outcome](../design/routing-by-outcome.md).

**Test.** `gateways_avoid_coordinators_whose_near_members_form_no_cohorts` in the simulator.
