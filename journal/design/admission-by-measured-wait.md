# Admission by measured wait

**Not in use,** because [a limit can outlast its cause](#why-it-is-not-in-use). `../patches/admission-by-measured-wait.patch` has the controller with its tests and manual pages, and so does commit 935c09e4.

## The problem

The [window](admission-by-queue-and-harm.md) uses timeouts and slow verdicts as signs of a queue. It therefore [locked members out](../bugs/admission-locks-member-out.md) whose verdicts were slow without one,
refused queries during outages and after a change of route, and missed a loss of the acceptors' capacity. It had 56 constants before that repair.

**Rule: only a measured wait starts, lowers or prolongs a limit or a reply margin.** The rates that a gateway admits and serves only size a limit, or make it start or end sooner.

## The controller

The wait is the least of the last 50 ms, at the gateway's thread, in OPRF requests or in accepts. A limit starts if it exceeds 25 ms for 0.3 s and grows, rises past 30 ms in a surge, or exceeds 65 ms. The target is 10 to 18 ms.
The limit is a *share* times e^((target - wait) / 90 ms), and the share integrates that correction within 0.4 s.
In logarithms, a queue's response does not depend on the capacity or on the number of gateways, so one pair of gains fits all. The share starts at 85% of the highest recent served rate.

It has 40 constants, those of background queries included, so the aim of about 17 is missed. Seven of them tell a queue from a route or a burst of frames.

## What was tried

All figures are from the simulator at a scale of 4, in thousand verdicts/s in an overload's third second. The best rate is about 73,000/s. These rows have two to four of the seeds 0 to 3, so a difference under a tenth is noise.

| variant | `overload` | with retries | other results |
|---|---|---|---|
| an earlier prototype: a multiple of the current served rate, no integrator (seeds from 1000) | 65 | 42 | a step lost 1.45%, and refusals lasted 1.5 s after an overload |
| the integrator, starting at 30 ms after three rises | 86 | 38; 0 on one seed | Forwarding nodes had no limit, and moved into a full queue, whose wait no longer rises. |
| and siblings adopt the wait, and 65 ms always starts a limit | 80 | 85 | A step lost 1.4% to refusals. |
| a start only after 300 ms or at 75 ms, which ignores bursts of frames | 52 | 41 | The step had no refusal. The served rate collapsed before the start, and took the share with it. |
| the share follows the peak of the served rate, and holds while the queue drains | 57 | 63 | |
| the wait excludes the detour to a farther OPRF server, and coordinators report | 70 | 35; 0 on one seed | In a full queue, immediate failures gave samples of 0, and dropped frames gave none. |
| those failures are ignored, and a wait counts for 400 ms | 66 | 65 | |
| the same with a target of 16 ms; of 5 ms | 62; 58 | 51; 52 | A higher target starts covers, which add load. |
| the same with an integral time of 0.2 s | 68 | 47 | |
| a target of 10 ms, an additive term, and a start at 35 ms in a surge | 73 | 78 | The step had no refusal, and they ended 0.3 s after an overload. |
| a start at 28 ms, from 80% of the served rate | 81 | 79 | The step lost 0.14% to refusals. |
| **a start on a rise past 30 ms, from 85%** | 77 | 74 | |

- **An early start matters most.** A collapse lowers the capacity to about 55,000/s for a second or two afterwards. The estimators of routes and hedges probably cause that; it was not isolated.
- **A wait in each share failed,** since a collapsed committee sends no shares. Coordinators now answer submissions with it, and only after a queue, so that it costs no frame otherwise.
- **An empty bucket does not show that a limit is needed.** The filter refuses before the bucket is empty, so a flood's limit ended every 0.6 s. The admitted rate shows it.
- **A route of 40 ms** caused 4% refusals while a growth of 10 ms counted as a queue, and none with 20 ms.
- **A route that grows by 12 ms under a limit** would have shrunk the share for ever. A constant wait above the gateway's own target therefore joins the baseline.

## On fresh seeds

One run of `--example admission LOAD --first-seed 2000` after the constants were fixed, against the repaired window on the same commit. Rates are of the last second, with the worst seed in brackets.

| load | seeds | window | measured wait |
|---|---|---|---|
| `overload`: verdicts/s | 6 | 66,600 (63,500) | **75,700** (69,000) |
| the same: late; verdicts within max-min fair shares | | .022%; 73% | .041%; **87%** |
| `overload-retries`: verdicts/s; late | 6 | 57,300 (25,600); .038% | **73,300** (62,100); .035% |
| `overload-cached`: verdicts/s; late | 3 | 43,000 (16,700); .16% | **83,400** (52,000); .10% |
| `overload-one-machine`: verdicts/s; complete | 3 | 95,600; 55% | 94,700; 66% |
| `recovery`: refused; last refusal | 6 | 3.9%; 0.9 s | **0.8%**; 0.9 s |
| `longer-route`: refused | 3 | 4.1% | **0** |
| `stragglers`: refused, mostly during the outage | 3 | 16% | **0** |
| `wide`: verdicts | 3 | .998 | .998 |
| `step`: verdicts; refused | 6 | .978; **0.4%** | .975; 0.7% |
| `noisy` at 80,000/s, just past the capacity: verdicts/s | 6 | **75,600** | 72,000 |
| `gateway-overload`: verdicts/s; complete | 6 | **12,500**; 66% | 10,600; 96% |
| the same gateway at 12,000/s: verdicts/s | 6 | **11,300** | 10,200 |
| `overload-four-cores` at 22,000/s: verdicts/s; late | 3 | **6,700**; 7.5% | 3,000; 8.6% |

The new controller wins the first rows. **It is worse on a few shared cores, at one saturated gateway, and just past the capacity.** A step misses its target of .999 with either.

After a change of routing, the patch failed four tests of `timing.rs` that the window passes: both of the high load, packet loss, and the isolated coordinator. Only one had many refusals, 0.7% at 45,000 queries/s.
The window failed the overload with retries there, which the patch passes. Both results may depend on the seeds.

## On real processes

An independent tester, a model, alternated release 0.7.0 and the patch three times on 32 quiet cores. The patch's build also had that change of routing, so no difference is the controller's alone.

| workload | verdict fractions of 0.7.0 | of the patch |
|---|---|---|
| `slow-by-design` | .18, .18, .14 | .998, .996, 1.0, without `overloaded` |
| `stragglers` | .62, .88, .17 | .85, .92, .92, without `overloaded` |
| `wide` | .25, .19, .37; under 600 late | .37, .16, .34; 4,100 to 8,100 late |
| `steady` at 38,000/s | .68, .82, .93 | .87, .95, .87 |
| at 80,000/s | .31, .45, .34 | .32, .34, .40 |

## Why it is not in use

An independent reviewer, a model, ported the controller to Python and found a new lock-out. Starting a limit needs a rising wait above 25 ms, but keeping one needs only the target. The target rises as the share falls,
so the share settles where it equals a wait that no load causes, and that wait never joins the baseline.

| after a short overload or stall | refused for good |
|---|---|
| 90% of the capacity, and a constant 11 ms | 9%, and 36% after 14 s |
| 10% of the capacity, and a constant 13 ms | 49% |
| saturated cores and a constant 9 to 14 ms, which the limit sees 1.5 times and the baseline once | 57 to 95% |
| saturated cores and a random wait of 0 to 30 ms | 86% |

The test of a route that grows during an overload passed only because its low rate ended the limit. The proposed fix ends a limit that does not help: the rate has halved, or refusals have lasted 2 s, while the wait stayed under 25 ms and did not fall.
It must not end the limit of a real overload, whose wait is constant too. The reviewer also noted these:

- Healthy coordinators report nothing, so one aggregator with slow links to all peers could limit all of a gateway's queries, those for other committees too.
- Overloaded disks and members are never limited, since their waits do not count.
- Five unit tests and two traces started a window by timeouts, and the patch gives them real queues instead. The test of a burst thus lost the case in which its queue remains.
- The metric `nilhaven_query_window` becomes `nilhaven_query_rate_limit`, and `max_standing_delay_ms` covers one round trip. Both need an upgrade step.

## Open

- A route that grows by 40 ms still causes a few refusals in some runs, probably where a new uplink node sees a surge. One of over 65 ms looks like a full queue until the round trip follows, after 8 to 16 s.
- One tuning seed had 9 refusals in the 0.6 s that began one second after an overload.
- An overload that begins at once leaves hardly any verdict for half a second, and some runs with retries stay under 90% of the best rate.
- A few shared cores oscillate at twice their capacity, since they go from no wait to no verdict within a few percent of the rate. The window grew more slowly there; a lower probe gain on saturated cores is untried.
- A gateway holds its own thread's wait at the target, which leaves about a tenth of that thread unused. A higher target for that wait is untried.
- Shares are equal by gateway, and converge within seconds.
