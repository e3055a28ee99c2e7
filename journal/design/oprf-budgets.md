# OPRF budgets

## Problem

The default rates, 48,000 live and 100,000 import elements per second, let one member tokenize 10^10 numbers in 11 hours. Lower rates
would refuse a legitimate peak.

## Choices

None of the alternatives was built.

| question | chosen | rejected |
|---|---|---|
| what a day is | a leaky bucket on the monotonic clock | UTC days: a clock jump renews the budget, and an exhausted member is down until midnight |
| where counts are kept | one file per node, every 10 s and at shutdown | a sync per request, on the query path; replication, although a token already needs t servers' budgets |
| size | twice the declared volume, plus canaries | the declared volume alone: a checked request of one identifier has two elements |
| default | an even share of the design load; 250 million for imports | the largest member's share, with which 10^10 numbers take about a week |

With the defaults and five aggregators, 10^10 numbers take 45 days, calculated. That slows enumeration and makes it visible; it does
not prevent it. A member learns its use from the replies to its pings, so its own monitoring alerts before the first refusal.
