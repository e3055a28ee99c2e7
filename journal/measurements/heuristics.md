# Which heuristics of the query path pay

## Problem

The query path had gathered rules that were each added after one noisy cluster run. Each was switched off in turn in the load
simulation (`--example load`): 40 members with two down, 2,000 queries/s, 12 topologies, 0.6 or 1.2 s. A loss is in
milliseconds of the whole consortium's traffic, so 1 ms is 12 queries at the peak. Differences under about 0.4 ms are noise,
and under 2 ms with stolen time (20%, in intervals of 8 ms). Frames that a failed node had on their way are lost with it.

## Each rule by itself

These are from commit c36d1c7.

| rule | scenario | with | without | decision |
|---|---|---|---|---|
| successors | one, two silent coordinators | 0.7, 4.3 | 7.0, 18.0 | kept |
| a second successor | two silent; two cut off from 27 members | 4.3; 5.0 | 6.0; 8.0 | kept |
| successors repeat the last accepts | two silent | 4.3 | 7.7 | kept; it replaces a new ballot for those queries, at about the same loss |
| no takeover that cannot finish | two cut off | 5.0 | 7.3 | kept |
| no hedge that cannot finish | two cut off | 5.0 | 6.8 | kept |
| an OPRF hedge asks one more server | two cut off | 5.0 | 7.2 | kept |
| a hedge preempts only if its receiver suspects too | two cut off; a pause of 60 ms; stolen time | 5.0; 0.5; 3.9 | 4.0; 0.7; 4.2 | kept, without a clear gain |
| a takeover's cut-off is 16 ms earlier | one, two silent; two cut off | 0.7, 4.3; 5.0 | 0.8, 4.5; 5.4 | kept: one line, and a small gain in every scenario |
| silent links | one coordinator cut off from 5 members | 0.8 | 32.9 | kept |
| a query's timeout marks its coordinator silent | the same | 0.8 | 4.7 | added |
| accept replay for siblings | 19 gateways killed | 0.2 | 4.9 | kept |
| a doubled opening margin | stolen time | 3.9, with 83% complete | 10.4, with 93% | trades completeness for verdicts; it has since become a floor |
| slack of all kinds; of OPRF frames alone | CPU without faults | 2.31 cores | 2.39; 2.33 | kept: 3%, for 0.5 ms of latency |
| hedge budgets | stolen time; all links 10 ms slower | 3.9; 105 | 3.9; 105 | no effect here; kept for the [congested networks](hedge-budget.md) that it was made for |
| late preemption | two silent; pauses of 25, 60 ms | 4.3; 0, 0.5 | 4.0; 0, 0.7 | deleted |
| a hedge on one successor's suspicion | one, two silent | 0.7, 4.3 | 0.7, 4.3 | deleted |
| ranking acceptors by sync time | two stalled disks | 0 | 0, and the median 4 ms later | deleted: the other acceptors' shares follow anyway |
| a timeout widens the opening margin | stolen time | 3.9 | 3.6 | deleted |

## Causes of losses

These used 2 to 6 topologies.

**Overload.** Four cores serve 5,500 queries/s. Offered 12,000 from the first instant, they gave no verdict in 1.2 s. A gateway
needed 11 to 22 delayed OPRF requests before it refused, and by then the queues were longer than the deadline.

| a gateway also refuses when | verdicts/s |
|---|---|
| the queue time is over 4, 3 or 2 ms | 4,000, 3,900, 4,100 |
| its own and the aggregators' are both over 3 or 2 ms | 2,700, 4,000 |
| it is over 2.3 ms and the last OPRF request was delayed (chosen) | 4,800 |

**Slow members during maintenance.** With ten members down and two slow, batches waited until their cut-off for members that
were already covered, in case k was missed. Counting only uncovered members against k took the median from 176 to 133 ms.

**Round trips of 30 to 60 ms.** A gateway whose third-nearest aggregator is 55 ms away needs about 58 + 25 + 57 + 53 ms. From
0.969, sending a batch as soon as one query cannot wait gave 0.983, and ranking coordinators by the time to k members 0.986.
Exact timers and a later timeout gave 0.996. A least batching time and a client margin of 2 ms each gave 0.9995 for 17% more
CPU, which was not tried on real processes. Early batches first applied to every late query. They then fed overload, and raised
batch requests by 41% after a delay of all links, against 22% now that they need links without spare time.

**Takeover.** The queries that are still lost are 100 to 130 ms old: a second attempt takes 85 ms. It was assumed that the
rules of the takeover lost them, but no change to those helped much. Making queries younger did, with two silent coordinators:

| change | loss | cost |
|---|---|---|
| none | 7.0 | |
| `batching_ms = 4` | 2.8 | 65% more CPU at this rate |
| hedging members after 2 spreads instead of 4 | 3.9 | 48% more bytes |

Neither is the default. On 24 topologies at 1,000 queries/s, from 2.17 ms: keeping a takeover's ballot when a hedge joins it gave
2.12, and a least suspicion timeout of 8 ms instead of 10 then 1.75, with 2% more batch requests after a delay of all links.
Neither was kept.

## Result

At commit 13f4e95, on 6 or 12 topologies:

| scenario | loss |
|---|---|
| one, two coordinators killed | 0.1, 0.8 ms |
| one, two silent | 0.4, 3.0 ms |
| one, two cut off from 27 members | 1.1, 5.8 ms |
| ten members down and two slow | none; 98.8% complete |
| 20% stolen time, in intervals of 4 ms | 0.08% |
| round trips of 30 to 60 ms | 0.5% |
