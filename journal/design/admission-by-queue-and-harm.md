# Admission by queue delay and slow queries

## The problem

The [first window](admission-window.md) had two opposite faults. On noisy machines with half of their cores idle, it refused 8 to 13% of 17,000 queries/s.
In a real overload it kept too much, so that a quarter of the admitted queries timed out, most verdicts were incomplete, and 0.5 to 1.1% of the answers were late.

## Which signal separates the two

Every gateway logged its samples in each update, with admission off. Each row is one run of 2 to 4 s on a Xeon with IFMA, whose other cores ran builds.
Delays are those of hops 1 and 2 beyond the round trip, in ms. Minima are the median and the 90th percentile of all gateways' updates.

| load | timeouts | mean | least in 50 ms | least in 200 ms | others' use of the cores | run-queue wait, µs |
|---|---|---|---|---|---|---|
| 17,000/s on 26 cores | 0 | 6 | 4, 5 | 3, 5 | 55% | 0 |
| the same, every node paused 15% of the time for up to 50 ms | 25% | 18 to 25 | 5, 21 | 4, 6 | 55% | 5 |
| 35,000/s on 18 cores | 0 | 9 to 10 | 6, 9 | 5, 7 | 74% | 20 to 80 |
| 42,000/s on 18 cores, the capacity | 0 to 5% | 10 to 14 | 7, 11 | 6, 8 | 90% | 75 to 230 |
| 50,000/s on 18 cores, in its first second | 90% | 33 | 13, 30 | 9, 18 | 98% | 750 |

- **Timeouts, the mean and a short minimum cannot tell pauses from an overload.** The old window used the first and the last: 6 ms of least delay in 40 ms and 5% timeouts started it, and any timeouts then shrank it.
- **A long minimum ignores pauses, but hardly sees saturated shared cores,** which have collapsed by the time that it reaches 9 ms.
- **The kernel's counters see those,** and not pauses. The mean is the better signal while they say so.
- The delay of the whole query is useless, since the cut-off bounds it: it was 45 ms both at the capacity and under pauses.
- The aggregators' reported waits were 0.6 ms under pauses, and 0.65 ms in the collapse's first half second.

## The controller

The *load* is the queue delay over 8 ms, times the fraction of slow queries over one half, at most 1. Without a queue, or without harm, it is 0. One threshold starts a window, shrinks it and holds it.

| attempt | result |
|---|---|
| a window starts with timeouts, and is held by the delay alone | Gateways without a window took the capacity from those with one. With retries, 52 of 120 had one in the third second, and the simulator served 11,000 to 38,000/s. |
| **the same load starts and holds it** | 63,000 to 67,000/s |
| no window at a forwarding node | 45,000/s against 65,000: such a node left its uplink node, and then admitted every retry for 200 ms. |
| every surge's window starts at 55% of its rate | 0.16 to 0.36% refusals a second after a cold start at 45,000/s |
| every one starts at 90% | none there, but 35,000/s with retries |
| **80%, and 50% if the delay leaves no spare time** | both are good |
| only the minimum of 80 to 160 ms | A flood showed 200 ms late. The minimum of 20 to 40 ms now counts beyond 25 ms. |
| no signal from the gateway's own steps | 3 to 7% late at one gateway with eight times its capacity; none with it, and with refusals outside a step's limit of 256 |
| growth of 8% an update while the delay is 0 | A gateway's thread gives no warning, and overshot by half. A window now returns quickly only to 80% of its recent peak. |
| growth of 2% an update on shared cores too | a collapse of half a second every 2 s; now 0.8%, and 0.2% while threads wait |
| a pacer from a window's start | It refuses the backlog of a pause, which then keeps the window. It now starts with the first refusal. |

A slow link is a standing delay too. If a binding window shrinks by 30% and the delay stays the same, that delay no longer counts. Only a unit test shows this rule's gain.
