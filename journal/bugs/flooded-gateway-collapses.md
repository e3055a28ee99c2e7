# A gateway with one core collapses under a flood (open)

**Found by** the project's benchmarks.

**How it shows.** A node that serves 9,000 queries/s on one CPU gave 988 verdicts/s in time when it was offered 48,000.

**Cause.** A refusal costs an HTTP exchange of about 20 µs, and a served query about 110 µs. At 5.5 times its capacity, the thread does nothing but refuse.

**Why it stays open.** No admission rule makes one thread answer more requests than it can read. [Reading fewer](../design/admission-window.md#one-gateway) leaves the others without any answer.
A [separate runtime for HTTP](../measurements/member-step-cost.md#refusing-queries) was tried, and gave no verdict under the largest floods. With further cores, [query threads](../design/gateway-threads.md) start by themselves, which moves the limit.

**Further attempts,** in the simulator on four fresh seeds. None helps at eight times the capacity, where the refusals alone fill the thread.

| verdicts/s; late, % | twice the capacity | four times | eight times |
|---|---|---|---|
| unchanged | 12,700; 0.4 | 5,900; 1.8 | 640; 74 |
| a first window of 5% of the admitted rate, instead of 30% | 12,100; 0.2 | 5,400; 1.7 | 920; 74 |
| 32 queries in a step, instead of 256 | 13,100; 0.2 | 9,800; 2.8 | 920; 73 |
| 2,048 queries in a step | 12,600; 0.4 | 5,400; 13 | 170; 82 |

Shorter steps give more verdicts at four times the capacity, but also more late responses. They would apply to gateways with query threads too, which were not measured, so the limit stays.

**Tests.** `known_issue_a_small_gateway_collapses_at_eight_times_its_capacity` and `known_issue_a_small_gateway_responds_late_at_eight_times_its_capacity` in the simulator.
