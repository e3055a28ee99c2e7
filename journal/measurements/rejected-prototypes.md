# Two rejected prototypes

Both patches apply to c7ac200 (release 0.3.0), each by itself. They are evidence, not production code: each fails some tests, and
neither updates the manual. The figures are those recorded with the prototypes, and were not measured again.

## A smaller wire encoding

Commit 439aec3 has the code in `journal/patches/wire.patch`.

The hypothesis was that bytes limit a cluster of separate machines. With three members covered, the patch takes a query's links from
about 8,600 bytes to 5,300; the goal was 2,500. Those are counts of `steady.toml` at 1,500 queries/s, without TCP/IP headers.

| part | saves, bytes per query | price | review |
|---|---|---|---|
| a 72-bit token and a 56-bit label prefix in one AES block | 1,450 | indexes must be rebuilt | unsafe |
| 32-byte canonical OPRF elements | 950 | curve time per identifier rises from 18 to 22 us with IFMA | sound |
| a 16-bit field, a check sum, and shorter standby words | 900 | decoding a covered token takes 2.1 to 2.4 us instead of 0.3; at most 126 members instead of 1,024; 3.8% of randomly corrupted sums stay in range instead of 0.0001% | sound only with a 24-bit field, which returns 320 bytes |

The review was by reading and calculation. It found four faults in the first part:

- Batches split by clock epoch, which hints at who asked (P7).
- A coordinator alone can replay a recorded block, and so move a sum to another query.
- Stored reports become `clear` without an error, because indexes hash the whole token (P4).
- Stored values change their layout under the same segment version, so they cannot be retried (P2).

**Why it was rejected.** On separate machines, 40% fewer bytes gave no more verdicts. On one machine the patch collapsed under
load, probably because it adds decoding to the aggregator's step thread; that was not profiled. Packets and wake-ups are the cost,
not their size. If bytes ever are the limit, the second part can be taken alone, and sealing the existing 96-bit token hash saves
about 360 bytes without a migration.

## Less CPU time at members

Commit 439aec3 has the code in `journal/patches/cpu.patch`.

At equal median latency the whole patch saves about 14% of the CPU time per query, and it showed no higher maximum rate. The runs are
`steady.toml` at 40,000 queries/s on 26 Zen 5 virtual cores with IFMA, without link-time optimization. The machine's speed drifted,
so each change is relative to the load generator's CPU time, and under 3% is noise.

| change alone | us per query, three runs | relative | outcome |
|---|---|---|---|
| none | 430, 458, 460 | | |
| one node carries a member's wide-area traffic | 396, 400, 436 | -11% | rebuilt as the uplink node, with failover |
| that, and forwarding nodes step half as often | 382, 390, 345 | -17% | 9 ms more at the median, and the last run lost 24% of its queries |
| small HTTP/1.1 requests bypass hyper | 402, 442, 446 | -3% | rejected: 380 lines of a second parser for untrusted input |
| a per-thread LIFO cache in front of mimalloc | 438, 433, 461 | -1% | rejected: an `unsafe` allocator for a gain within the noise |

With the release profile, the whole patch took 388, 397 and 396 us to 338, 330 and 334 at 38,000 queries/s with IFMA, and 541, 508 and
542 us to 425, 422 and 451 at 32,000 with AVX2. Both cost 4 ms at the median.

These did not gain, with 13 members at 16,000 queries/s and one to three runs each:

| attempt | result |
|---|---|
| turning `TCP_QUICKACK` off before each read | as many packets |
| at least 3.5 ms between a link's frames | -1%, and 3 ms more |
| no early wake-up for timers; wake-ups on a 2 ms grid | -3% and 5 ms more; -2% and 3 ms more |
| prefetching; pinned threads; HTTP/2; Reno for HTTP | within the noise |

Sending all of a member's clients to one node saved a further 9%, which a load balancer can do.
[member-step-cost.md](member-step-cost.md) continues from here.
