# A load that amplified itself on shared cores

## Problem

With 125 processes on 32 cores, commit f858dd56 gave .64 to .69 verdicts at 46,000 queries/s, and release 0.5.0 gave .89 to .98. Gateways refused a third of the queries while 5 cores were idle.
The 31,000 admitted queries a second took as much CPU time as 45,000 did in 0.5.0.

All runs are `steady.toml` for 6 s after 2 s of warm-up, with 1 million identifiers, on new processes. The machines had 32 virtual EPYC cores without IFMA. **Each figure is one run**, and none had a violation.
Each series had another host. Runs with over 1.5 stolen cores are left out, except for counts and where stated. Variants were environment switches in a release build with 12 codegen units outside the cryptography.

## Diagnosis

**The idle cores are no reserve.** With real-time priorities for all query threads, idle cores fell from 5 to 0.5, but each query then took 650 µs, against 570 in a run of 0.5.0. The virtual cores are probably hardware threads. That run gave .83 verdicts,
and starved the stores. Only less work raises the rate.

**An overload added work.** Temporary counters, in thousands a second, at 44,000 queries/s with 1.8 to 2.9 stolen cores:

| | forwarded queries | OPRF requests | frames of evaluations and shares | batches | proposals | verdicts |
|---|---|---|---|---|---|---|
| before | 4.7 | 14.5 | 68 | 0.37 | 1.9 | .48 |
| siblings keep their uplink node | 18.8 | 6.4 | 42 | 0.36 | 2.0 | .58 |
| and ticks of 12 ms, three coordinators, and several smaller changes | 19.0 | 3.5 | 30 | 0.21 | 0.7 | .74 |

- A sibling left its uplink node for 10 s after 30 ms of silence, or when their round trips differed by 16 ms. Waits for a core cause both, so 114 nodes became gateways instead of about 45.
- Ticks followed the committee's admitted rate, so refusals shortened them. A request then had 4 identifiers, and since 0.5.0 each request also pays for a check element.
- A detour of 8 ms did not keep gateways from the fourth and fifth coordinator.
- One member in 40 counts as late by definition, and its hedge and cover made a third of all bytes.
- The backlog after a pause of 50 ms looked like 5,000 queries/s, which started eight HTTP threads on each node of the largest member.

## Changes

All but the last apply only while other processes use over 30% of a node's cores, and are complete at 70%. The growth of the intervals used to start at 45%. Nodes on machines of their own are unchanged.

| change, at 70% | its own gain |
|---|---|
| a sibling waits 62 ms for a frame, tolerates 48 ms of round trip, and returns after 0.5 s | the second row above |
| ticks of 12 ms at any rate, and a detour of 24 ms for three coordinators | with the first row, .982 and .9997 verdicts at 42,000/s |
| hedges 8 ms later, and no early cover, for up to 64 members | at 48,000/s, .95 verdicts against .85 and .86, and 9.9 kB against 11.6; that run waited 10 ms |
| a step's own work counts once in the gateway's timeout | .78 complete against .60 and .77 at 42,000/s, and .61 against .33 at 46,000/s; those runs reserved a fixed 12 ms |
| members' steps of 5 ms instead of 4 | 244 µs at members against 256, and .998 verdicts against .97, at 48,000/s |
| a window that refuses queries grows by 1.5% in each update after 200 ms without timeouts | **not shown:** stolen cores spoiled every pair. Without it, a window from the first second still refused 10% at 44,000/s, while 0.5% timed out and 7 cores were idle |
| an OPRF server's jobs of 128 elements instead of 64; no spare server from 40%; a rise of the contention counts at once | **not shown** alone, for the same reason |
| the rate for HTTP threads is measured over 1,024 queries instead of 256 | they took 0.7 cores in an overload |

## Result

The final rules, against 0.5.0 on one host, in turn. That host was slower than the earlier ones, and seeds 2 and 3 have longer links than seed 1. Stolen cores are in parentheses; pairs with about 20 are left out.

| queries/s, seed | verdicts | complete | p50, ms | CPU, µs | 0.5.0: verdicts | complete | p50, ms | CPU, µs |
|---|---|---|---|---|---|---|---|---|
| 12,000, 1 | .9998 (0.4) | .99 | 139 | 1,179 | .9922 (1.6) | .98 | 135 | 1,251 |
| 12,000, 2 | 1 (1.1) | .99 | 147 | 1,166 | 1 (0) | .98 | 141 | 1,179 |
| 12,000, 3 | 1 (0) | .99 | 142 | 1,089 | 1 (0.7) | .98 | 141 | 1,249 |
| 42,000, 2 | .71 (3.2) | .19 | 173 | 520 | .74 (1.8) | .25 | 168 | 536 |
| 42,000, 3 | .985 (0.3) | .40 | 172 | 551 | .927 (0.2) | .64 | 164 | 564 |
| 46,000, 2 | .68 (3.0) | .26 | 163 | 466 | .74 (0.2) | .27 | 167 | 513 |
| 46,000, 3 | .92 (0.1) | .30 | 172 | 519 | .79 (0.9) | .27 | 167 | 516 |
| 64,000, 1 | .49 (1.6) | .24 | 153 | 352 | .43 (3.0) | .26 | 123 | 343 |

Stolen cores decide most pairs. Where both runs were quiet, the changes gave more verdicts than 0.5.0, and **fewer or as few complete ones**. On faster hosts, earlier variants gave .996 to 1 at 42,000/s in six runs, and .94 to .993 in three,
and one run gave .998 at 48,000/s. No series shows 99.9% in three runs above 38,000/s. At 64,000/s, three runs on two hosts gave 31,500 to 37,700 verdicts a second, against about 42,000 at 46,000/s.

**The targets of 60,000/s and 55% of the CPU time are missed.** At 12,000/s the CPU time is about that of 0.5.0, where f858dd56 took 11% more, for about 4 ms of p50. At 38,000/s, a query's 660 µs, with the load generator, were 195 of curve arithmetic,
about 165 in the kernel, and 300 in functions of which none exceeds 20. The first alone is 12 cores at 60,000/s, where the machine gives about 27. Separate machines, faults and hundreds of members were not run with these changes.

## No gain

| attempt | result |
|---|---|
| at least 3 ms between an acceptor's jobs | halves them, but saves 3 µs, within the noise |
| proposals for all cut-offs within 30 ms instead of 4 | half as many proposals and no more verdicts; .06 complete against .28 |
| an opening margin of 40 or 48 ms | no more verdicts; .20 and .07 complete against .42 |
| a refusal 4 ms before the deadline instead of 10 | no more verdicts |
| a target delay of 60 ms instead of 25, before the changes | timeouts in place of refusals |
| no admission at all | fine at 42,000/s; no verdict at 48,000/s once 4 cores were stolen |
| higher priorities for votes and curve threads; siblings' steps of 8 ms; aggregators' steps of 2 ms; HTTP/2 only; 512 elements within a step | none |

Letting siblings wait longer after a node's *own* waits for a core, too, made one response of the simulator's overload test late. The simulator has no contention signal, so it covers none of these changes.

## Wrong guesses

Covers and the spare request were suspected of the members' 14% more CPU time than in 0.5.0. In profiles at 38,000/s, the step threads took the same time in both: 283 and 287 µs. The stores, their disks, publishing and status requests took 34 µs
against 20, and the aggregators' vote threads 42 against 30. Neither was traced further.
