# A gateway with one core collapses under a flood (open)

**Found by** the project's benchmarks.

**How it shows.** A node that serves 9,000 queries/s on one CPU gave 988 verdicts/s in time when it was offered 48,000.

**Cause.** A refusal costs an HTTP exchange of about 20 µs, and a served query about 110 µs. At 5.5 times its capacity, the thread does nothing but refuse.

**Why it stays open.** No admission rule makes one thread answer more requests than it can read. [Reading fewer](../design/admission-window.md#one-gateway) leaves the others without any answer.
A [separate runtime for HTTP](../measurements/member-step-cost.md#refusing-queries) was tried, and gave no verdict under the largest floods. With further cores, [query threads](../design/gateway-threads.md) start by themselves, which moves the limit.

**Tests.** `known_issue_a_small_gateway_collapses_at_eight_times_its_capacity` and `known_issue_a_small_gateway_responds_late_at_eight_times_its_capacity` in the simulator.
