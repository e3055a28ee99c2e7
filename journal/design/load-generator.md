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
HTTP/2 was the first default for another reason. HTTP/1.1 needs one connection per query in flight, which is 12,000 at
100,000 queries/s and twice that when every query waits for the deadline, against a limit of 20,000 open files on the
test machine.

**HTTP/1.1 on idle connections, and HTTP/2 for the rest.** The comparison was repeated in the real cluster, on a host so
noisy that total CPU per query varied twofold within an hour. Each line is one pair of consecutive runs, in us per query:

| rate | generator, HTTP/2 | generator, other | members, HTTP/2 | members, other | other |
|---|---|---|---|---|---|
| 16,000/s | 58.5 | 44.6 | 847 | 797 | HTTP/1.1 |
| 30,000/s, overloaded | 53.8 | 41.4 | 456 at 56% verdicts | 454 at 74% | HTTP/1.1 |
| 30,000/s, overloaded | 50.9 | 46.3 | 338 at 24% | 405 at 38% | mixed |
| 18,000/s | 58.9 | 49.1 | 762 | 741 | mixed |
| 18,000/s | 58.5 | 54.9 | 779 | 760 | mixed |
| 18,000/s | 58.1 | 56.0 | 768 | 775 | mixed |

I expected HTTP/2 to win by sharing packets. It does send 2 to 3 fewer per query, and its kernel time in the generator is 19 to 22 us
against 27 to 30. But h2's own state costs more than that on both sides. The gain of HTTP/1.1 is small, 0 to 3% of the
members' CPU time without overload, and was not measured above 30,000/s in the cluster. With idle backends it held at
48,000/s (146 against 153 us for both sides).

Plain HTTP/1.1 is not the default, because a burst would wait for new connections and twice the peak would exhaust the
open-file limit. In the mixed mode a request that finds no idle connection goes over HTTP/2, and the pool grows after
its response, so a paused node gets no new connections. In a steady run h2 then takes 0.4 us per query.

**One wake-up per tick, and fewer threads.** A thread used to wake for nearly every response, and tokio's timer fired up
to 2 ms late. Sleeping until just after the next tick, together with nice -15, took the generator from 70.8 to 61.2 us
in `generator_cost` at 48,000/s, and its median lag from 0.67 to 0.55 ms; the two were not measured apart. In exchange a
response waits half a tick, on average, before it is timed. Two threads instead of six took it from 71 to 50 us at
20,000/s, but one thread at 16,000/s was 75% busy and lagged by 11 ms, so the default is one per 10,000/s. The first attempt
of a request also no longer allocates a `FuturesUnordered`; that was not measured alone.

With everything, at 18,000/s and alternating with the old generator: 54.9 and 56.0 us against 74.9 and 74.7, and a p99.9
lag of 9.5 and 7.7 ms against 20.0 and 18.6. The goal was 30 us. The kernel alone takes 27 to 30 us for a request, a
response and their acknowledgements, because loopback charges the receiver's TCP work to the sender. The generator's own
code, Zipf sampling included, is under 4 us. Hand-written HTTP/2 framing might reach 30, but would move cost to the members.

**Lag is part of the latency, and is reported.** Timers have a resolution of 1 ms, which adds about that much to every
latency, and lets requests of one tick share a write.

## A wrong guess: probes are negligible

A report's visibility is measured by querying its identifier every 200 ms until it is flagged, which normally takes one
probe. On a starved machine where nearly every query was refused, no probe succeeded, so each report allowed 28 of
them: up to 3,400 per second at 120 reports/s, in a run of 800 queries/s. The measurement fed the overload. A probe
without a verdict is now followed by a pause of 2 s, which allows 3 per report.

## Long runs

The checker needs the whole history, so memory grows with the run: `checker_cost` took 2.8 GB for 25 million answers,
and `soak.toml` has 22 million. Checking in windows would bound it, and has not been built. What a long run could not
tolerate was pauses that grow with it, which would look like a trend in the cluster. So each thread reserves its records
before it starts, instead of doubling a vector of hundreds of megabytes, and proposals are kept in a B-tree, not in a hash
table that the monitor's thread must resize. Both were found by reading, not measured. Five minutes with 60 s of
retention, at 6 members and 200 queries/s, checked 63,280 answers with none unconfirmed.

## Replacing a disk

`disk = "old"` and `"empty"` first copied and deleted directories at the time of the kill. All nodes share one disk, so
172 MB and about 800 syncs took other processes' `fdatasync` from 1 ms to a mean of 7 ms, and 530 queries of unaffected
members were lost at 6,000 queries/s. That measured the harness. The copies are now made before the run and the
deletions after it, and the fault itself is two renames. The node restarts from the same bytes.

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

## Higher rates

**Threads get equal ranges of queries**, instead of whole members. At 160,000/s the largest member sends over 25,000/s, which is more
than one thread can. The gain was not measured alone.

**CPU time was not reduced.** At 12,000/s, on the shipped client's failover, a query costs the generator 60 us: 60% in the kernel, and
41% in `sendto` alone, which runs the receiver's TCP code and wakes it. No function in user mode has over 2.6%. In `generator_cost` at
60,000/s, HTTP/1.1 took 48 us and HTTP/2 45 us, in one run. `checker_cost` checks 3 million answers in 0.6 s, and 125 nodes with
100,000 identifiers are ready in 3 s, so neither was worked on.

**The descriptor table is sized at startup.** On a saturated machine the generator lagged by up to 5 s while mostly idle, and samples of
its threads showed `expand_files` and `synchronize_rcu`. With everything confined to 8 busy cores, the only pair of runs that both ended
within 45 s had a p99.9 lag of 1,149 ms without the change and 285 ms with it. The rest of that lag is unexplained. Before the change, on 32
saturated cores at 12,000/s, release 0.2.0 lagged by 6 to 9 ms and this generator by 19 to 5,480 ms, each against its own release's nodes.
