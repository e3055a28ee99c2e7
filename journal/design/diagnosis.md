# Naming the cause, and explaining one query

## Problem

In a trial, four conditions each lost or weakened every verdict while `nilhaven status` exited 0 and no alert of the member
fired: a published member that had not started, links 100 ms slower, a member that answered 170 ms late, and syncs of 60 ms.
Readiness could not show them, and must not: a load balancer would remove nodes that still serve.

## Where to decide

| option | result |
|---|---|
| Prometheus rules over raw series | Not built. `status` and the console would each need a copy of the logic, and a `rate()` over a minute cannot fire within one. |
| aggregators tell a member what is wrong | Not built. It needs a new query protocol, and each message is a chance to reveal another member. |
| each node reports faults from its own measurements | Kept. `status`, the console and the alerts show one list. |

The timing model's standing delays looked like the signal, but are not: their baseline follows a lasting change within 16 s, by design.
Faults therefore use absolute limits.

| limit | reason |
|---|---|
| round trip, 80 ms | A query fits at 60 ms with no spare time. A link that is 100 ms slower exceeds it from any baseline. |
| answer, 50 ms | The largest margin that a coordinator grants a member. |
| sync, 25 ms; vote, 40 ms | A vote waits for one to two syncs. |
| 10 s, three bad samples, two bad for each good one | Longer than a pause or a restart. With a scrape every 15 s and rules every 5 s, an alert follows within 20 s more. |

A member cannot see a sync. It subtracts the links' calculated delay from the measured time of hops 6 and 7, so it names the
syncs or the aggregators' CPU, and the aggregator's own fault decides between them.

If all of a member's links are slow, either it or every aggregator is. The aggregators' round trips to each other decide, but they
are minima over up to 16 s, so `own_links_slow` waits 18 s.

Seconds from the injection to the fault, in one run of `diagnosis.rs` (debug build, loopback, a busy machine):

| condition | at the member | at an aggregator |
|---|---|---|
| a member has not started | 10 | 10 |
| the member's links, +100 ms | 18 | 11 |
| three of five aggregators, +100 ms | at most 19 | at most 20 |
| answers 170 ms late | 10 | 11 |
| syncs of 60 ms | 11 | 11 |

## The record of queries

One buffer for all queries would lose a rare failure within seconds, and an overload would erase the queries that caused it. There
are three ring buffers, without an index: a write is one append under an uncontended lock, and the rare search scans them 512 entries
at a time, so its low-priority thread never holds the lock for long.

A forwarded query has its stages at the uplink node. Merging in the client would fail behind a load balancer, so the node that is asked
collects its siblings' records over the store's links. Only version 3 of those has the request.
