# Omitted members: two limits, and an option to refuse instead

## Problem

Two known issues gave verdicts with `complete: false`: the healthy mate of a member that is neither live nor covered, and
[running members that are late](../bugs/verdicts-omit-running-members.md). Such a verdict is final, so a retry of the payment's ID could never improve it.

## Why the omissions have no fix

- **The mate.** Let the querier have a complete sum for an identifier. If a later sum lacks only the absent member, their difference is that member's
  level, which P5 forbids. No node knows which identifiers a querier has asked about before, and it can ask again after the member returns. So an exact sum omits at least
  one more member, or is refused.
- **The late member.** At the cut-off, a reply that is one millisecond away and one that never comes are the same inputs to the coordinator. To answer in
  200 ms when a member is really gone, it must answer in both cases. The *frequency* is no such limit: it depends on the query path, and two changes have lowered it by two thirds.

Refusing by default would end both, but one member without a cover would then stop all verdicts of the consortium. P1 promises a verdict over k members.

## Options

| option | result |
|---|---|
| the gateway hides an incomplete verdict | The value is already chosen, so the refusal would be final. A client can do that itself. |
| the option is part of the fingerprint | No request with it ever sees an incomplete verdict, but a client that sends both kinds under one ID gets 409 instead of its answer. |
| the coordinator keeps the query open after its cut-off | Not built. By the code, the query would end as a timeout, which gateways count against a healthy coordinator. |
| the coordinator rejects it at the cut-off, as it does below k | chosen |

The rejection proposes no value, and a value that phase 1 finds takes precedence over it, so P2 is untouched. The opened sets are a subset of the earlier ones, so P5 is too.
Aggregators see the option.
