# The controls of the query path

## The problem

Release 0.3.0 had 55 controls on its query path, and they amplified each other. The goal of the [new timing model](congestion-control.md) was at most half as
many. This is the count against the code, by reading. A control is *merged* if its decision is now part of another row's rule and has no state of its own.

**The goal is missed.** Of the 55, 4 are deleted, 12 merged and 39 kept. With 15 added since, there are 54.

| # | control of 0.3.0 | now |
|---|---|---|
| 1 | service time | merged into 2: the median member's delay |
| 2 | late | kept, relative to the median member |
| 3 | stalled | kept |
| 4 | `is_slow` | kept; it also makes a member's idle nodes stalled |
| 5 | coordinator's hedge budget | kept, in bytes |
| 6 | free hedges | merged into 5 |
| 7 | `is_congested` | deleted |
| 8 | hedge fan-out | kept: nodes first, holders later |
| 9 | holder replacement | kept, under 5 |
| 10 | `lacks_live_members` | kept |
| 11 | preferred node | kept |
| 12 | wait until the cut-off | kept |
| 13 | expired queries | kept, as a drop |
| 14 | opening margin | kept, as a quantile |
| 15 | OPRF margin | kept, with the same estimator |
| 16 | OPRF hedge budget | kept |
| 17 | verifier | kept |
| 18 | prepare retry | kept; it stops at expiry |
| 19 | accept replay | kept |
| 20 | coordinator rank | kept, as weights |
| 21 | `quorum_scoring_time` | merged into 24 |
| 22 | `reaches_fewer_members` | kept, with a threshold |
| 23 | median round trip | deleted |
| 24 | minimum round trip | kept, over a window |
| 25 | clock offset | kept |
| 26 | OPRF server choice | kept |
| 27 | successor ranking, share slacks | kept |
| 28 | silent link | kept |
| 29 | resubmission | kept |
| 30 | peer suspicion | kept |
| 31 | self-isolation | kept |
| 32 | takeover | kept |
| 33 | accept forwarding | merged into 32: once for each failure |
| 34 | handoffs | kept |
| 35 | status broadcast | kept, still without a hold-down |
| 36 | link timeout, isolation, warm-up, idle close | kept |
| 37 | sibling forwarding | kept |
| 38 | queue time | merged into 20: the reported delay |
| 39 | batching time | merged into 43: one configured interval |
| 40 | urgent batches | deleted |
| 41 | budget, spare time | merged into 43 |
| 42 | slack | merged into 27: only shares have one |
| 43 | wake pacing | kept |
| 44 | gateway timeout | kept |
| 45 | evaluation delay | merged into A |
| 46 | CPU cap | merged into A, which caps a query's delay by that of hops 1 and 2 |
| 47 | timeout fraction | merged into A |
| 48 | surge | merged into A |
| 49 | downstream queue time | deleted |
| 50 | coordinator limit | kept |
| 51 | quotas and daily budgets | kept |
| 52 | OPRF and acceptor queues | kept, with deadlines |
| 53 | send queue | kept, with deadlines |
| 54 | client retries | kept |
| 55 | publishing | kept, under a budget |

| | added since |
|---|---|
| A | the [admission window](admission-window.md), with its pacer and filter |
| B | the reply margin of a congested gateway or a starved thread |
| C | the limit of queries for each step |
| D | the early refusal of a query without tokens, or whose tokens come too late |
| E | the shorter timeout for requests that waited through a pause |
| F | the uplink node, with its keep-alives and hold-down |
| G | returning siblings' queries when the uplink node's own clients overload it |
| H | the interval between a link's frames |
| I | longer intervals and fewer coordinators while cores are scarce |
| J | a successor's delayed prepare |
| K | short steps during a takeover |
| L | the gradual start of an aggregator that begins to vote |
| M | suspecting a server that replies to nothing, although its link is not silent |
| N | expiry of curve jobs and batches |
| O | the clients' outlier avoidance |

## Controls without a gain of their own

Only the parts of A and B were switched off in turn for this count; [six rules](admission-window.md#the-window) were deleted. The others were not measured again.
[Earlier runs](../measurements/heuristics.md) showed no gain or a small one for:

| control | finding |
|---|---|
| 29: a hedge preempts only if its receiver suspects too | no clear gain |
| 5 and 16: hedge budgets | none in the simulator; they were made for congested networks |
| 42: slack | 3% of the CPU time, for all kinds together |
| F: the uplink node | 0.9980 against 0.9968 on separate machines, which is within the noise |
