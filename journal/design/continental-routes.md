# Routes and covers across a continent

## Problem

Real processes on 24 shared cores, in a release build, for 5 to 8 s with 200,000 identifiers. One run each, beside builds on other cores.

| sites | queries/s | verdicts | complete | recall | p50, ms | kB per query |
|---|---|---|---|---|---|---|
| `europe.toml`, with its partition | 17,000 | 1 | 1 | 1 | 95 | 12.4 |
| `us.toml`, with its partition | 17,000 | .9859 | .954 | .994 | 145 | 20.8 |
| `wide.toml` | 12,000 | .905 | .10 | .71 | 187 | 13.4 |

A log of the accepts in the United States showed that Atlanta covered 11 members in nearly every batch. Gateways ranked it by its time to k members, which is short. But the west coast
is 55 ms away, so one query with an early cut-off made its whole batch ask the holders of all those members. In the simulator, that saturated the coordinator that inherited a failed one's queries, for half a second.

## Options

Lost queries in 700 ms at 17,000/s, with seeds 100 to 105, which were also used for tuning. Every row has the [longer-lived spare server](spare-requests.md#short-queues), which is not in the product. The last column is the complete fraction on dedicated cores, around an isolation.

| variant | `us` | `us-isolated` | complete |
|---|---|---|---|
| before | 403 | 3,448 | .918 |
| rank mostly by the time to all members | | 3,376 | .912 |
| no such covers | | 1,664 | .849 |
| none while the median member is 8 ms late | | 2,961 | .917 |
| judge by the batch's median cut-off | | 1,385 | .856 |
| that, and rank by all members | 56 | 4,137 | .875 |
| no such covers, and rank by all members (chosen) | 27 | 1,072 | .872 |
| nearly that, with detours of 6 ms more | 37 | 816 | .881 |

A route's rank now counts its time to all members where that exceeds the usual gap within a region, so regional routes hardly change. A member is covered for its distance only if it is
well beyond four fifths of the others. The price is the last column, while only a far coordinator is left.

The simulator overstates the gain: it does not scale the bytes that the hedge budget counts, so the budget's fixed rate limits nothing there. On real processes at 14,000/s, in alternating runs without link-time optimization:

| | verdicts | complete | kB per query | CPU, µs |
|---|---|---|---|---|
| before | .9991, .9996 | .953, .962 | 20.3, 21.4 | 1,001, 1,059 |
| after, with that spare server | .9999, .9992 | .961, .972 | 14.0, 13.9 | 992, 968 |

The product, on new seeds 200 to 205, loses 181 in `us`, 1,243 in `us-isolated` and none in `europe-isolated`. The code before did not run on those seeds.

## What remains

- **The United States miss both targets.** A gateway on the west coast needs about 165 ms for its links alone. That leaves time for neither a second coordinator nor a stalled member's cover, so even on dedicated cores
  a failure loses about 200 queries, mostly theirs.
- **`wide.toml` is unchanged.** Its seven hops take about 186 ms with the farthest members. Only a shorter path can give it a recall of .97.
