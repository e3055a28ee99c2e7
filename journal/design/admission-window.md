# A window on queries in flight

[A later controller](admission-by-queue-and-harm.md) has replaced this one's signals and growth.

## The problem

Overload should leave 90% of the best verdict rate, with under 0.1% of the answers late. The [rate limit](congestion-control.md#admission) left 0.4 to
1.4% late in the simulator, refused queries during maintenance and slow syncs, and gave one gateway at eight times its capacity no verdict.

Figures are from `--example load --scale 4` with 2 to 6 seeds, on several successive commits. Runs are chaotic: differences under about 5% of a
rate, or a factor of 1.5 in late answers, are noise. Rates exclude the first second, unless stated.

## Why answers were late

Nearly all were refusals of timed-out queries at a gateway whose thread was saturated. A request waits for one step before it is read, its timeout for
another, and the answer for the end of that one. Steps grew from 2 to 20 ms within 50 ms. The gateway's timeout allowed for a smoothed wait of at most
25 ms, and was fixed when the query arrived.

| a gateway gives up earlier | late with retries, in 3 s | late on four shared cores, in 1 s |
|---|---|---|
| never (rate limit; 2 s) | 1.4% | |
| under a window, or with timeouts | 0.11 to 0.19% | |
| also in a surge with a standing delay | 0.04 to 0.11% | 4.5% |
| **also by three times the shorter of its last two steps** | 0.07% | 0.03% |

The last rule was first judged on separate machines only, showed no gain there, and was wrongly discarded. A margin that keeps following the delay
under a window is harmful: queries then time out sooner, which frees the window just when its queue grows.

## The delay signal was censored

The delay of hops 3 to 7 read 0 while every query timed out, because a query that is submitted late times out before it has been delayed. It also read
high while batches waited for slow members, which caused the refusals in maintenance. Now there are two signals: hops 1 and 2 from the request's arrival,
which replaces the separate estimators of OPRF replies and curve jobs, and the whole query, in which a timeout counts as three times the target.

The second counts only up to four times the first, except in a surge or under a window. **An overload of the acceptors alone, or of cached tokens alone,
is therefore not limited unless the rate has grown by half.** A gateway cannot tell it from a slow disk.

## The window

| variant | result |
|---|---|
| growth in proportion to the headroom, 5% an update | collapses every second; 61,000/s over a whole run |
| growth of 1 to 2% | stable, but needs 3 s to reach the capacity |
| **growth by the fourth power of the headroom, after a slow start of at most 5%** | 75,000 to 79,000/s |
| the mean delay instead of the standing one | 31,000 to 56,000/s: stalled members count as load |
| no pacing | one gateway: 1,900/s and 33% late, against 10,000/s and none |
| growth while the window has vacancies | shared cores: 66,000/s against 71,000 |
| no shrinking by timeouts | recall 0.86 to 0.92 against 0.91 to 0.94 |
| no quick return to the rate before the overload | 0.14% refusals half a second after a burst, against none |
| a slow start of 8% an update | four shared cores: 2,800 verdicts in the first second against 3,660; near capacity, 0.1% refusals against 0.3% |

Deleted for lack of a gain: additive growth, growth with the time since the last timeout, CUBIC's memory of the last peak, cutting the window to the
queries in flight, ignoring the timeouts of queries from before the window, and refusing queries that had waited 25 ms for a step.

The controller is not simpler than the rate limit: it has about as many rules, and one estimator fewer.

## One gateway

Each step took every query that had arrived, so at 3.8 times the thread's capacity each step was 3.8 times longer than the last, and the controller never
ran. A step now takes 256. The wait of the newest query counts as delay at once; without that, 6% were late from a cold start.

With a refusal at 20 us and a served query at 110 us, a thread that is offered R times its capacity serves at most (110 - 20 R) / 90 of it. That is 90% at
R = 1.45, and nothing at 5.5. **At R = 8 one thread can meet neither target.** Reading fewer requests would keep the verdict rate for a few connections,
and leave the others without an answer in time, so that their clients could not even fail over quickly; it was not built. Refusing 7 times the capacity
needs 1.3 further cores for each one that serves, and with `worker_threads` they run beside the steps. The simulator charges that cost.

## Real runs

One run of 4 to 10 s each, on 32 cores with AVX-512 IFMA that **other work shared**, with 1 million identifiers. A new window had 60% of the surge's rate, and a
slow start of 4%. The rate limit's executable also lacks other changes since bb5dcd5.

| workload | offered | rate limit: verdicts/s, late | window |
|---|---|---|---|
| `gateway.toml` | 100,000 | 7,400, 2.2% | 23,100, none |
| | 200,000 | 12,200, 4.5% | 14,200, 0.7% |
| the same, while other work took 20 cores or more | 200,000 | not run | none, 51 and 54% |
| `overload-from-start.toml`, from its second second; likewise | 140,000 | not run | 48,300, 0.2%; 51% late in the first second |
| the same with idle cores, before the margin by steps | 100,000 | not run | 74,000, 0.03%; 1.7% in the first second |

So the targets are met in the simulator's separate machines, and not shown on a real one.

## Separate machines refused what the simulator served

The first runs of the window on separate machines were far worse than the rate limit's. Other tenants took up to 3 of an aggregator's 8 cores.

| version | queries/s | verdict fraction | `overloaded` | timeouts |
|---|---|---|---|---|
| the rate limit, between the next two runs | 45,000 | 0.908 | 6.6% | 2.0% |
| the window | 45,000 | 0.739, 0.549 | 25%, 41% | 0.7%, 3.9% |
| the same, for 24 s | 45,000 | 0.867 | 32% at first, and under 4% after 16 s | 0.9% |
| the same | 17,000 | 0.918 | 7.5% | 0.5% |
| twice the target delay while no query times out | 45,000 | 0.587 | 34% | 6.6% |
| **a baseline of 0 for 2 s instead of 16** | 17,000; 45,000 | 0.972; 0.665 | 0.1%; 31% | 2.6%; 2.4% |
| **and no shrinking without timeouts**, after three machines were replaced | 45,000 | 0.975, 0.9979, 0.9986 | 2.1%, 0, 0.1% | 0.3%, 0.1%, 0.01% |

The cold start began a window at every gateway. The usual delay of steps, frames and noise then counted as a queue, which no window could remove, so the windows kept shrinking.
The last change was not measured on the noisiest machines, so its own gain is unknown. Doubling the target also failed two of the simulator's overload tests.

Two more changes came from the simulator. Giving up early on timeouts alone refused the queries that a takeover was about to save: limiting that to a surge or a window took the
loss to an isolated coordinator from 233 to 192, against 154 with the rate limit. Learning the usual rate twice as fast halved the losses near capacity, but took late answers
under retries from 0.05% to 0.13%, and was dropped.

## Open

- A gateway cannot tell a noisy machine from an overloaded one. While timeouts last, it may refuse far more than they would cost.
- A cold start at 45,000/s overloads the nearest aggregator for 300 ms. The windows that this starts refuse 0.3% of the next second's queries.
- The simulator's shared cores give no warning before they saturate. There the window still overshoots about once a second, and keeps about 80% of the best rate.
- When every query times out without any congestion, as with syncs of 120 ms, stolen time makes 2% of the refusals late.
