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
