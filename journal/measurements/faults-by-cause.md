# The lost and incomplete queries of faults.toml, by cause

## Method

`faults.toml` shortened to 40 s and 200,000 identifiers, without its second kill of member nodes, on 24 cores beside other work. The median latency was 145 ms, since scarce cores lengthened the intervals.
Temporary log lines gave each gateway's failed queries, and the state of every member that a coordinator closed a query without. Each row is one run.

| code | data on | verdicts | complete |
|---|---|---|---|
| the spare OPRF server and routing by outcome | a disk that builds were using | .9448 | .654 |
| and the [learned margin](../design/opening-margin.md), with six deviations | tmpfs | .99937 | .951 |
| and the two changes below | tmpfs | .99796 | .9785 |

The first run says only that acceptors need their own disks and cores. The last lost 772 queries at all coordinators within 0.2 s, when ten member nodes restarted on the one machine. Without that it would have had .9994.

## Lost queries

| fault | second run | third run | stage |
|---|---|---|---|
| two aggregators killed | 72 | 72 | the second coordinator's opening |
| one paused | 112 | 183 | mostly no share at all |
| two isolated | 21 | 13 | the opening |
| one killed | 97 | 17 | the second coordinator's collection or opening |
| ten member nodes killed | 14 | 18 | about half are late verdicts |
| none of these | 18 | 6, and the 772 | |

An aggregator's failure loses what it coordinated in about 20 ms: the queries that are 95 to 120 ms old, whose accept has not arrived anywhere. The simulator's traces agree. A successor notices after about 22 ms,
scores again in 44 ms and opens in 32 ms, which only a younger query can afford. OPRF servers, paused gateways and clients' failover were no measurable class.

Nothing here shortens that window. [A backup with claims](../design/backup-coordinator.md) addresses this class, but gained a quarter and lost more without a failure, so it was not taken up.
One more option was rejected on paper: the coordinator sends its successors a fallback value as soon as k members count. That would replace the scoring by a prepare of 28 ms, and save about half of the window.
But it sums every batch twice, on the thread that limits a committee's rate, and needs a review of its privacy. Each millisecond of ordinary latency is worth 5% of these losses.

## Incomplete verdicts

| cause, in queries that a coordinator closed | second run | third run |
|---|---|---|
| a cover was asked for, but too late for the cut-off | 20,895 | 8,517 |
| the hedge budget denied a cover | 8,028 | 45 |
| the cut-off came before any cover | 1,707 | 1,348 |

The counts include the warm-up. Queries that reach a coordinator less than 55 ms before their cut-off, after a failure or a pause, were counted at every attempt to close them, and are left out.

**The budget** was the surprise. Three or four members that stall at once exhaust it, and then every batch omits some of them for up to 0.8 s, or asks their holders only when a few bytes have been earned.
So it also caused much of the first row. A necessary request now earns three times its bytes while the median member's delay is under 12 ms. A queue ends that at once, which is the case that the [budget](hedge-budget.md) was made for.

**The earlier cover.** A cover waited 8 ms for the hedge to the member's other nodes. It now starts with that hedge if it might otherwise miss the cut-off.

On real processes the two were measured only together, for 4% more bytes. The earlier cover alone took the simulator's `noisy` from .9960 to .9969 complete.

## What remains

A far member that stalls is noticed after about 55 ms, its holders need 30 more, and at this latency the cut-off is at 70 to 85 ms. Starting covers before a member is late would end that,
but about doubles the covers. A lower ordinary latency does the same for nothing.
