# Background queries

## Problem

A screening used the quota and the capacity of payments. With the quota cut to 4,000 identifiers a second, it gave 988 of 1,600 live payments a 429.
On a busy machine 12% of its own queries got no verdict.

## Decisions

| question | options | choice |
|---|---|---|
| Quota | new fields in the manifest; a share of the live account; separate accounts with the live rates | Separate accounts. New fields need a manifest version and every member's signature. A shared account shortens the live burst. |
| Daily budget | a separate one; the shared one | Shared, and only its first half. A separate budget would double what a member can enumerate. The budget is twice the declared volume, so the other half holds a whole day of payments. |
| Opt-in | the manifest; the node's configuration | The configuration. Only the member's own customers are exposed, so nobody else needs to agree. |
| OPRF requests | the bulk queue of imports; the live queue | The live queue. Bulk threads have a low priority and bulk requests are hedged only after 1.3 s, so background queries would miss their deadline whenever a machine is busy, and waste what they had cost. |
| Excess at the gateway | a queue; refusals | Refusals. The clients count a response after 200 ms against the node. |
| Gateway's limit | on or off by `has_spare_capacity`; a window; a rate | A rate with additive increase and multiplicative decrease. On or off admits the whole flood for the 0.2 s that a queue takes to show. A window lets a closed-loop client send it in one burst. |

Peers debit a query to its member when they see its prepare. A prepare therefore says how many of its keys are background ones. Without that, a screening would still use up
the live quota at the other four coordinators.

## What failed

The first rate was 4,000 identifiers/s with a burst of 512. In the model of `timing/congestion/tests.rs`, at 90% of a capacity of 10,000/s, the start of a flood then cost 952 refusals and 4,780 timeouts.
With 1,000/s and 256 it costs none, and the flood still gets over half of the spare capacity.

## Screening

| question | options | choice |
|---|---|---|
| The client's rate | its own controller; a backoff for each query | A backoff, during which the query keeps its permit. The gateway already has a controller, and two would interact. |
| Order | the file's; shuffled as a whole; shuffled in blocks | Blocks of 8,192 rows. A whole shuffle needs the file in memory, and leaves no prefix from which to resume. Responders can still tell that a token is in the same block as yesterday. |
| Changes | only the changes in `--output`; a second file | A second file. A list of changes cannot be the next day's baseline. |
| A row with an invalid identifier | reject it; ignore the cell | Query the others. A flag is reported, and `clear` becomes `invalid`, so a typing error hides nothing. |

One run screened a list of email addresses beside `steady.toml` at 12,000 queries/s without events, with 100,000 reported identifiers, on 24 virtual cores of a busy host. It was stopped after 30 s.

| | identifiers/s | live verdict fraction | complete | p50, ms |
|---|---|---|---|---|
| without a screening | | 1.0 | 99.6% | 130 |
| with one | 14,200 | 0.9994 | 98.1% | 131 |

That rate is 5 million in 6 minutes, and is what 256 queries in flight allow. The command used a quarter of a core. All 232 lost queries, of 27 members, were in two consecutive seconds near the screening's start.
Whether the screening or the host caused them is unknown, so **99.99% beside a screening is not shown**. A repetition failed because other work took the cores.
