# Typed step inputs, and a gateway on several threads

## The problem

Members take about 60% of a cluster's CPU time, and a gateway with the default of one thread [collapses under a flood](../bugs/flooded-gateway-collapses.md).
The goals were the prototype's 240 us for each query at members, and 60,000 queries/s through one gateway. **Neither was reached.**

Every figure is **one run** of 4 or 5 s with 200,000 identifiers, on 20 virtual EPYC cores with IFMA, in an optimized build without LTO. Builds ran on the other 12 cores.
Each executable ran its own load generator. No run had a wrong answer.

## Where the time goes

In `steady.toml` at 12,000/s, members' query threads used 8.1 cores, and their other threads 1.5. Of the former:

| kernel | curve | allocator | Tokio | libc | transport and rustls | hyper, routes, JSON | `MemberNode` and `Gateway` | the server crate, with the driver |
|---|---|---|---|---|---|---|---|---|
| 31% | 9% | 6% | 6% | 5% | 5% | 5% | 4% | 2% |

`MemberNode::handle_timeout` had 0.7% and `Driver::run` 0.4%. As [before](../measurements/member-step-cost.md), the profile is flat. Neither a cheaper step nor an HTTP parser of our own can halve it.

## Typed inputs (merged)

The commit "Give steps typed inputs and an exact timer" replaces each query's boxed closure and locked map entry with a typed queue and a table that the step's task owns.
The node's mutex is no longer held across reads and decryption, and a `timerfd` replaces Tokio's timer. A paced sleep still delays that timer.

**It shows no gain.** With the idle query threads of the next section in the executable, a query took 1,079 us (704 at members) against 1,068 (688), at a p50 of 141.8 against 141.6 ms.
It was kept as the simpler structure.

## Spare capacity (merged)

`has_spare_capacity` is false from half the target standing delay, or under a window, and for one second after that. Only a queue model in a unit test has checked these thresholds.

## Query threads on demand (merged)

The step keeps one thread, which also serves HTTP up to 5,000 queries/s. Above that, open connections move to single-threaded runtimes on half of the cores, and their sockets
register there. They return after 2 s below half that rate. A `worker_threads` above 1 uses that many such threads permanently. Each gets a step's outcomes as one task.

These are runs of `gateway.toml` with 8 cores for the gateway, **reduced to 10 members and k = 5** so that the other nodes fit on 12 cores. Each has 200,000 or 240,000 queries.

| version | `worker_threads` | queries/s | verdicts in time | late | longest, ms |
|---|---|---|---|---|---|
| before | 1 | 50,000 | 0.006 | 23,686 | 605 |
| before | 8 | 50,000 | 0.985 | 0 | 193 |
| before | 8 | 60,000 | 0.532 | 21 | 204 |
| query threads, under `perf` | 8 | 50,000 | 0.734 | 5,838 | 4,347 |
| with both corrections below | 1 | 50,000 | **0.986** | 2,758 | **2,383** |
| the same, under `perf` | 8 | 50,000 | 0.809 | 2,561 | 1,092 |
| the same | 8 | 60,000 | 0.760 | 1,597 | 2,285 |

The wrong guess was that the runtime's pacing would still apply. Requests from other threads keep the step's thread from going idle, which is where it is paced.
The two corrections were not measured apart:

- Steps wait out their interval explicitly. Small steps had run their curve jobs inline; those fell from 16.5% to 4.8% of the thread.
- The driver polls the sockets between consecutive steps. By default, a Tokio runtime that is never idle does so only after 61 tasks.

**It was not merged at first, because about 1% of the answers were late, some by seconds.** The old runtime with 8 threads has no such tail.

## The tail was the accept loop

With `--http2` there was no tail. With HTTP/1.1, the generator's five threads opened up to 4,096 connections each, so the node's table of 8,192 filled. Each further `accept` then evicted a connection
and waited for its task to end. The accept loop shares the step's thread, so it took one connection in each step. The kernel had completed the others' handshakes, and their first requests waited for seconds.
A request for `/metrics` on a new connection failed in the same runs. Now an eviction lends its permit at once. The generator also opens at most 512 connections to a node from each thread.

These runs had 16 cores for the other nodes, 100,000 identifiers and the default `worker_threads`. Other work shared the host, and **its noise exceeds most differences**: one executable gave 56,063 and 44,300 verdicts/s at the same rate.

| version | HTTP | queries/s | verdicts/s | late | longest, ms | host |
|---|---|---|---|---|---|---|
| query threads | mixed | 50,000 | 22,778; 48,462; 48,950 | 5,571; 0; 2,585 | 239; 192; 3,020 | |
| | 2 | 50,000 | all | 0 | 186 | quiet |
| | 2 | 56,000 | all; 44,300 | 0; 0 | 181; 186 | quiet; busy |
| | 2 | 60,000 | 59,064 | 0 | 189 | quiet |
| lent permits, with a full table, and no inline jobs | mixed | 50,000 | 43,022 | 5 | 202 | busy |
| and 512 connections | mixed | 60,000 | 45,112 | 29 | 205 | busy |
| | mixed | 130,000 | 33,182 | 13,243 | 289 | busy |

Inline curve jobs take a third of the step's thread at 56,000/s. Running none above 2,000 queries in flight showed no gain (35,600 to 43,700 verdicts/s against 44,300 on the busy host), and was dropped:
a step runs at most 64 elements, so they yield by themselves as steps lengthen.

At 24,000/s in `steady.toml`, HTTP/2 alone costs the generator 42 us for each query against 34, and the nodes 635 against 585. At 50,000/s on one node it costs 20 against 28, and members 90 against 106. Hence the limit of 512.

## The roofline

At 50,000/s the step's thread used 0.88 cores, or 18 us for each offered query. That limits a gateway to at most about 55,000/s, however many threads serve HTTP.
HTTP took 2.3 cores and the curve threads 0.8, so half of the 8 cores were idle. The step's largest parts are `Gateway` with its hash tables and openings (27%),
the kernel (15%), and the tokenizer with its cache (11%).

## What remains

1. For 60,000/s, look up a group once for each message of shares, or shard the gateway by query ID.
2. Not started: a cheaper HTTP path, steps that do only what is due, deleting the pacing controls, the overload workloads, late refusals, the clients' failover, background threads and the allocator.
