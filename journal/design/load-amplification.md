# A load that amplified itself on shared cores

## Problem

With 125 processes on 32 cores, commit f858dd56 gave .64 to .69 verdicts at 46,000 queries/s, and release 0.5.0 gave .89 to .98. Gateways refused a third of the queries while 5 cores were idle.
The 31,000 admitted queries a second took as much CPU time as 45,000 did in 0.5.0.

All runs are `steady.toml` for 6 s after 2 s of warm-up, with 1 million identifiers, on new processes. The machines had 32 virtual EPYC cores without IFMA. **Each figure is one run**, and none had a violation.
Each series had another host. Runs with over 1.5 stolen cores are left out, except for counts. Variants were environment switches in a release build with 12 codegen units outside the cryptography.

## Diagnosis

**The idle cores are no reserve.** With real-time priorities for all query threads, idle cores fell from 5 to 0.5, but each query then took 650 µs instead of about 570. The virtual cores are probably hardware threads. That run gave .83 verdicts,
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
| ticks of 12 ms at any rate, and a detour of 24 ms for three coordinators | with the first row, .998 to .9997 verdicts at 42,000/s |
| hedges 8 ms later, and no early cover, for up to 64 members | at 48,000/s, .95 verdicts against .85 and .86, and 9.9 kB against 11.6; that run waited 10 ms |
| a step's own work counts once in the gateway's timeout | .78 complete against .60 and .77 at 42,000/s, and .61 against .33 at 46,000/s; those runs reserved a fixed 12 ms |
| members' steps of 5 ms instead of 4 | 244 µs at members against 256, and .998 verdicts against .97, at 48,000/s |
| no spare OPRF server from 40% | not measured alone on a quiet host |
| the rate for HTTP threads is measured over 1,024 queries instead of 256 | they took 0.7 cores in an overload |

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
