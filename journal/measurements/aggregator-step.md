# The aggregator's step thread

## The problem

One committee on separate machines gives 99.9% of its verdicts at 60,000 queries/s and 97% at 75,000, and the busiest aggregator's step thread was
believed to be the limit. Two remedies were proposed: move work off that thread, or shard the coordinator and the acceptor by query ID. A second thread for
all sockets and link encryption [showed no gain](../design/congestion-control.md).

## Where the time goes

`steady.toml` at bb5dcd5, on 32 Zen 5 virtual cores with `avx2-fma`, from `perf record -e cpu-clock`. There is one run for each rate. Compilers shared the machine, and only
71% and 42% of the queries got a verdict, so the proportions mean more than the sums.

| us per offered query, five aggregators | 40,000/s | 12,000/s |
|---|---|---|
| step threads | 62 | 212 |
| - the kernel: sockets and wake-ups | 29 | 117 |
| - transport, Tokio and TLS | 11 | 31 |
| - the allocator | 4.5 | 13 |
| - encoding and decoding messages | 4.0 | 7.5 |
| - coordinator, collections, proposer and quotas | 5.2 | 16 |
| - decoding and hashing covers | 3.1 | 3.7 |
| vote threads | 21 | 32 |
| - mask shares | 8 | 9 |
| sync threads | 9 | 19 |

**Sharding by query ID would divide only a fifth of the step**, the last three of its rows. The acceptor already runs on another thread. The rest is paid per frame, and
a second coordinator shard would add frames, because it sends batches of its own. The earlier second thread took those two thirds as a whole, and so only moved the limit.

## Writer threads

Commit 439aec3 has the code in `journal/patches/writer-threads.patch`.

The patch applies to b740b91, and `NILHAVEN_WRITER_THREADS` enables it. It shards the links over threads that make the `send` calls, which include the kernel's
transmit path. The step still reads and encrypts, so a received frame waits for no other thread. The price is one wake-up per step and thread, a copy of each record, and a second
descriptor for each link. Two of the transport's tests fail with it, because they expect `send_frame` to write at once.

The same change on f682534, at 30,000 queries/s with IFMA, **one run each**. Both had every verdict in time:

| writer threads | busiest step thread | us per query: steps + writers | all nodes | p50, ms | complete |
|---|---|---|---|---|---|
| 0 | 74% | 111 | 626 | 137 | 0.966 |
| 1 | 62% | 91 + 31 | 629 | 135 | 0.980 |

**The verdict fraction at saturation was not measured on this machine.** Other jobs took the cores in all 14 runs at 50,000 to 60,000/s, which gave 0 to 68% with either variant. The writer
relieves the step by a sixth and costs about 10 us per query, so it can help only where cores are idle. The patch is not applied, because [separate machines](slowest-answers.md#comparing-variants-on-noisy-machines) showed no gain.

## Smaller attempts

| change | result | kept |
|---|---|---|
| [all members' mask shares in one pass](../design/masks.md) | 15% of their time | yes |
| one read of the hash that assigns a key to a committee | by count, one compression instead of one for each committee, at least 11 times per query; nothing with one committee | yes |
| storing all four slots' rotations before the first parity check of a cover | 25 to 21 ns per word at best, and equal medians in one of two runs | no |

Not built, because the profile bounds the gain:

- **Hash maps for quotas and budgets, and fewer index lookups.** Each is under 1 us, and the index's time is its cache misses.
- **Prepares in the step instead of a job.** By count that saves 3 us at 12,000/s, and a retry's disk read would block the step.
- **Fewer syncs.** A sync costs about 200 us whatever it holds. At most one in 4 ms would save about 1% of a query's CPU time for 1 to 2 ms of latency, which is the rate at which
  [longer intervals](member-step-cost.md) already trade them.

At 12,000/s, polling every open collection in every step takes about 8 us per query. A time for each collection's next deadline would avoid most of that.
