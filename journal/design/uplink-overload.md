# An overloaded or stopping uplink node

## Problem

A sibling's query ended when the uplink node's rate limit refused it, although the sibling was idle. An uplink node that got SIGTERM kept taking its siblings'
queries, and exited 100 ms later with them.

## Options

| the sibling takes a refused query back | result in the simulator |
|---|---|
| always | At twice the capacity of shared cores, 71 to 111 verdicts instead of over 3,500. Every sibling bypassed the limit, and sent its own packets. |
| if the uplink node's own clients send four times as many queries as its siblings | That test passes. The overload with retries fell just below its limit; over 24 seeds it served 35,800 verdicts/s against 38,400, about one standard error. |
| **and the sibling has no rate limit itself** | Both tests pass. |

An [admission window](admission-window.md) has since replaced the rate limit, under the same rule.

A delay does not tell the uplink node whose queue it is in, but the share of its own clients tells whether siblings can help. It answers `Unavailable`
instead of `Overloaded` then, so no message changed. An uplink node that is short of CPU for another reason is noticed only by its silence.

A stopping node now pings its siblings as if it were cut off, and runs until its queries have ended. The siblings run those queries too, and use the first answer.
