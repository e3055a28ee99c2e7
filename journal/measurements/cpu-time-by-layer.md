# CPU time by layer

## The problem

The goals were 30,000 and then 60,000 queries/s on 32 cores, with .999 verdicts and .95 complete. Shorter waits cost CPU time, so each node should have less to do.
**The changes here save about 3%.** The profile has no large item that is not a count: of frames, wake-ups or OPRF requests.

All runs are `steady.toml` with 1 million identifiers, on 26 virtual Xeon cores (family 6, model 207) with IFMA and Linux 7.3. Builds ran on six other cores, and the host's speed drifted by 8%.
The machine has no performance counters, so profiles are from `perf record -e cpu-clock`. Each figure is **one run** unless it has an error. No run had a violation.

## Where the time goes

The release build of a12e03c9, before the changes to waits. Indented rows are from call stacks, and do not add up to their thread's total.

| us per query | 17,000/s | 30,000/s | 50,000/s |
|---|---|---|---|
| members' step threads | 334 | 214 | 184 |
| - HTTP, with its sockets; of that, normalization | 64; 10 | 48; 9 | |
| - curve arithmetic | 50 | 34 | |
| - writing links | 40 | 21 | |
| - reading and decrypting links | 23 | 13 | |
| - standby words | 14 | 10 | |
| - masks and index | 11 | 8 | |
| - sleeping, `epoll_wait` and timers | 37 | 18 | |
| aggregators' curve threads | 83 | 64 | 70 |
| aggregators' step threads | 102 | 56 | 45 |
| - writing links; reading and decrypting them | 27; 21 | 15; 13 | |
| - the coordinator's timers and batches | 12 | 6 | |
| vote and link threads; syncs | 27; 12 | 21; 7 | 31; 7 |
| stores | 38 | 22 | 15 |
| publishing, status requests and `openings.json` | 26 | 14 | 10 |
| load generator | 30 | 26 | 32 |

- At 30,000/s, members made 0.7 sleeps, 0.7 `epoll_wait`, 0.4 `timerfd_settime`, 2.3 `send` and 2.6 `recv` calls for each query. By those counts, nearly every read returns data.
- Scans in each step are not the cost: no file of the protocol exceeds 4 us at members, or 1 us at aggregators.
- **Code takes two to three times as long as in a loop.** A holder's answer takes 190 ns a token in a loop, and about 370 in a node. A load from 16 MiB takes 122 ns, so what has left a core's own cache comes from memory.
- An OPRF request costs about 250 us whatever its size, by calculation: eight frames of 20 us, its check element at four servers, and 60 us at the gateway. Half of the last are two weighted sums, whose 60 doublings the bound of 2^-64 needs.
- A server's product takes 5 to 6 us, which by count is what its instructions need on the one port that runs IFMA.
- With 400 members at 3,000/s, the aggregators' step threads take 757 us: 27% in the kernel, 9% for inline evaluations, 6% for copies, and no other function above 3%.

## Changes

| change | gain by itself |
|---|---|
| each thread reuses the blocks that it has freed last | 2.9% of all CPU time; see below |
| a readiness probe does not compute the store's status | at most the 1.6 us that it took at 17,000/s; not measured afterwards |
| a holder hashes each token once, and encrypts the delta's pads together | 22 and 28 ns a token for the two kinds, against 33 and 48, in a loop |
| words are written in place, and a frame's space is reserved before them | at most the 3 us of their copies and allocations at 30,000/s; not measured afterwards |

### The cache of freed blocks

It had been rejected twice, because whole runs differ by more than its gain ([member-step-cost.md](member-step-cost.md), [rejected-prototypes.md](rejected-prototypes.md)). Here every process changed the cache's limit every 130 ms, by the
monotonic clock, and the samples of one profile of 19 s were split by their time. The build had no link-time optimization. The errors are standard errors over about 48 periods each.

| us per query at 17,000/s | no cache | **32 KiB for each size** | 256 KiB |
|---|---|---|---|
| all, with the generator | 740 ± 8 | 719 ± 8 | 722 ± 7 |
| members' step threads, user time | 320 ± 3 | 311 ± 3 | 310 ± 3 |
| aggregators' step threads, user time | 81.1 ± 1.0 | 76.5 ± 1.0 | 77.4 ± 1.0 |
| both in the kernel, as a control | 109 | 109 | 109 |
| aggregators' curve threads, as a control | 94.0 ± 0.7 | 92.8 ± 0.5 | 92.7 ± 0.8 |

A prototype with 15 blocks for each size gave 663 ± 8 and 632 ± 7, with controls that also fell by 3 to 4%. In a run at 30,000/s that lost 5% of its queries, it gave 534 ± 12 and 535 ± 12.
"No cache" still rounds sizes and checks an empty list, so the gain over mimalloc alone is somewhat smaller. The cost is a global allocator with `unsafe` code, and up to 2.5 MiB for each thread. The
resident memory of all nodes at 30,000/s was 12.9 GB, against 12.4 and 13.2 before.

**It is not kept.** At most 3%, and nothing in the one run near the limit, does not pay for an allocator of our own in processes that hold keys. Commit 8a62fb88 has it, and the rates below were measured with it.

## What failed

| attempt | before | after |
|---|---|---|
| IFMA carries by `vpmultishiftqb`, which runs on another port than the products; us per product | 4.9 to 5.2 | 5.5 to 5.8 |
| that, only where the columns are folded | | 5.2 |
| a batch's one inversion in general-purpose registers; us for compressing 3 and 12 points | 9.4, 9.4 | 8.4, 10.8; with AVX2 7.8 and 8.7 against 8.6 and 10.6 |

By count, the first frees 15% of the busy port. It probably lost that to the instruction's latency of three cycles in the carry chain.

Not built, because the profile bounds the gain:

- **TLS records in place** would save about 13 us at 30,000/s, and **a parser of our own for small HTTP requests** about 12. Both were built and rejected before, for the code that they expose to untrusted input.
- Prometheus histograms take 1.5 us, the shares of zero 1.8, and encoding and decoding the messages of single queries 3.5.
- **Pure ACKs** are a fifth of an aggregator's packets: 15,000 a second beside 59,000 with data, over five nodes at 17,000/s. Linux acknowledges two segments in a row when a read empties the socket.
  Reading with `MSG_PEEK` might avoid that, but a socket that closes with unread data is reset, and with an MTU of 1,500 most frames are acknowledged at once anyway.

## What the fixes after 0.6.0 cost

Two clusters ran at the same time, each at 12,000/s.

| us per query | all nodes | members' steps | aggregators' steps | curve threads | the stores' own threads |
|---|---|---|---|---|---|
| 0.6.0 | 638 | 311 | 106 | 71 | 36 |
| a12e03c9 | 643 | 315 | 106 | 73 | 41 |

That is 1%, mostly in the store. Consecutive runs at 30,000/s had given 411 and 446, and two profiled ones 449 and 420.

A member node's 14% over 0.5.0 is still **not explained**, since no build of that release was profiled. The [earlier profiles](../design/load-amplification.md) put the difference in the background threads.
Those do not depend on the rate of queries. An idle node's store takes 2.3 ms and wakes 43 times a second, and its publishing takes 2.1 ms; the rest is for reports.

## The highest rate

With the changes to waits, covers and the above, but before those to admission, in a build without link-time optimization that takes about 8% more CPU time:

| queries/s on 26 cores | verdicts | complete | p50, ms | us per query | busiest thread |
|---|---|---|---|---|---|
| 30,000 | 1 | .9998 | 132 | 537 | |
| 49,000 | .99992 | .998 | 134 | 358 | 63% |
| 60,000 | .989 | .935 | 144 | 328 | 67% |
| 60,000, also with the new admission and ticks (ef38aab0), two seeds | .99985, .945 | .983, .972 | 142, 147 | 315, 324 | |

The release build of a12e03c9 gave .995 and .74 at 50,000/s. At 60,000/s, the nodes and the generator use about 21 of the 26 cores. In the first such run, the two seconds with the fewest idle cores had 95% of the losses.
The limit is probably the sum of all threads, since none was saturated. **60,000/s passed in one of three runs;** a release build on all 32 cores was not run here.
