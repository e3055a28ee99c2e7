# Two members can both see `safe` (open)

**Found by** review, and shown with six members and k = 5: two stop at `safe`, and queries are refused.

**Cause.** The advice is a read. No aggregator knows who intends to stop.

**Why it stays.** In that consortium each member alone may stop, and no two may. A correct answer to both therefore needs to know which of them will stop.

| option | why not |
|---|---|
| `safe` only if any second member could stop too | With up to seven members, or a tight k, nobody would ever see it. Three could still stop together. |
| A read of the status takes a lease | Consoles and monitors read it all the time, and would hold the lease for ever. |
| Members take turns by the clock | With 40 members, an operator waits for many minutes, and a stop that starts late still overlaps the next turn. |
| A node asks for permission at SIGTERM | Docker kills it 10 s later, and the first of its nodes cannot tell that the others will follow. |
| A command that reserves the stop | It works, but is a feature: a lease at a majority of each committee, a route, and a new step for operators. |

**Test.** `tests/known_issues/reproductions/maintenance_advice_reserves_nothing.py`, which is expected to fail.
