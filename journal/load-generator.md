# The load generator

## Problem

The generator shares 32 cores with the cluster at up to 100,000 queries/s. At 30 us per query it takes three of them.
It must also be open loop: a slow cluster must not lower the offered rate, and a slow generator must be visible.

## Choices

**Requests are a function of the seed.** Arrival times come from one sequential Poisson stream per source, and a query's
content is a function of (seed, stream, sequence). Every thread walks the whole cheap arrival stream, and builds only
its own members' queries. The traffic is therefore the same for any number of threads or machines, and a record needs
no identifiers. A history file takes about 80 bytes per query at 40 queries/s, where nearly every query has its own
proposal (400,757 bytes for 5,018 measured queries with their retries, probes and warm-up).

**Threads own members.** The alternative, dealing queries out in turn, needs a connection from every thread to every
node, and divides each connection's rate, which leaves fewer requests per write. Not measured. The cost is that one
member cannot use two threads; with skew 0.8 the largest sends about a sixth of all queries.

**A small client on `h2` and `httparse`.** It builds the body by concatenation and parses both answers into one flat
struct. A general client was not built for comparison, so the gain of this choice is unknown.

**HTTP/2 or pooled HTTP/1.1.** Both are kept (`--http1`), and `examples/generator_cost.rs` sends one schedule through
each to 120 real HTTP servers with an idle backend. The first attempt to compare them failed: the machine had a load
average of about 170 on 32 cores, and the generator lagged by seconds in nearly every run. Client plus server CPU, in us
per query, three alternating runs:

| rate | HTTP/2 | HTTP/1.1 |
|---|---|---|
| 12,000/s | 98, 132, 153 | 90, 162, 133 |
| 48,000/s | 53, 73, 82 | 46, 44, 71 |
| 100,000/s | 32, 32, 51 | 32, 54, 37 |

The client's part was 11 to 48 us. These figures rank nothing: work that a lagging generator does after the measured
interval is not counted, so the runs with the worst lag look the cheapest. They need repeating on an idle machine.
HTTP/2 is the default for another reason. HTTP/1.1 needs one connection per query in flight, which is 12,000 at
100,000 queries/s and twice that when every query waits for the deadline, against a limit of 20,000 open files on the
test machine.

**Lag is part of the latency, and is reported.** Timers have a resolution of 1 ms, which adds about that much to every
latency, and lets requests of one tick share a write.

## A wrong guess: probes are negligible

A report's visibility is measured by querying its identifier every 200 ms until it is flagged, which normally takes one
probe. On a starved machine where nearly every query was refused, no probe succeeded, so each report allowed 28 of
them: up to 3,400 per second at 120 reports/s, in a run of 800 queries/s. The measurement fed the overload. A probe
without a verdict is now followed by a pause of 2 s, which allows 3 per report.

## Loading the history

Holders are drawn per identifier, so an identifier is tokenized once for all of its holders (1.75 on average). Report
fields come from 336 profiles, so one stored report holds up to 1,024 identifiers; the index is the same as with one
report each. Keys and 2 million pairs cost 68 s of CPU time on the loaded machine, which extrapolates to 21 s of 32
cores for 20 million, plus the largest member's store, which is built on one thread. `--dir` keeps the stores unopened,
and hard-links their immutable files into the nodes. Reusing the nodes' own directories was rejected: one run's reports
would change the next run's answers.

## Several machines

Each shard could have checked its own members' queries. But that needs every other shard's report times and all
decisions, which is as much exchange as merging, in more directions. One collector receives everything instead. It also
solves the start time: shards estimate its monotonic clock from the fastest of 16 pings, and the checker widens every
time window by the round-trip time plus 200 ppm of drift. Files alone would have needed synchronized wall clocks, which
the clock-skew tests take away.
