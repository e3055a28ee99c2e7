# The computation in a query: curve, covers and masks

## Problem

Larger requests and batches remove the cost of packets and wake-ups, but not that of arithmetic, which then bounds the highest rate. In a profile of
release 0.5.0 at 12,000 queries/s (871 us per query), the curve had 21.5% of the samples, AES and hashes 4.8%, the allocator 4.9%, the scalar code of
covers 1.2% and the index 0.6%. Since then, every request has a check element, and every cover two sets of words.

## Method

A virtual Xeon (Emerald Rapids, about 2.6 GHz) at load averages of 70 to 190. One disposable program linked the old and the new crates with one codegen
unit, and called them in turn 601 times. A ratio is the median of new over old, and repeats to about 0.03. **Nothing was measured on an AMD processor**;
`avx2-fma`, and AES with narrower vectors, were forced.

## Roofline

The core issues two 512-bit instructions per cycle, of any mix of 52-bit products and additions. `vpmullq` counts as three. So the cost is the number of vector
operations, not of multiplications:

| operations for 8 lanes | 51-bit limbs | 52-bit limbs |
|---|---|---|
| multiplication, squaring, carry | 79, 65, 15 | 67, 55, 11 |
| doubling: 3 multiplications and 4 squarings | 657 | 549 |
| addition with its table scan: 8 multiplications | 990 | about 870 |
| a server's product: 248 doublings and 63 additions, with the table | 233,000 | 199,000 |

That is 4.8 us per point, and the fastest samples are 5.4. Typical ones are 7, probably because another hardware thread shares the ports. An identifier takes about
2,300 field multiplications or squarings at each of three servers, and 1,900 at the gateway. The servers' 22 us are thus 70% of its cost in a large request,
and no arithmetic can remove more than about a tenth of that.

AES takes one 512-bit round per cycle, which is 0.95 ns per block. A query needs about 3,500 blocks of masks.

## Changes, each by itself

| change | measured on | ratio |
|---|---|---|
| **52-bit limbs** on IFMA. High products need no doubling, and a factor needs no mask, since the instruction ignores its top 12 bits. Sums use unreduced coordinates | a server's product | 0.89 to 0.91 |
| | fixed-base product | 0.83 to 0.86; 0.95 on `avx2-fma` |
| | hashing 32 inputs | 0.95 |
| | **hashing 2 inputs, and compression** | **1.2: 2 us more each**, since the carries are now serial |
| **Short weighted sums.** One vector takes 4 bits of each weight per addition, and two vectors 2 bits. Both took 1, like four | up to 8 points; 16 | 0.55; 0.76. Up to 4 and 8 on `avx2-fma`: 0.51 and 0.75 |
| **Four interleaved square roots** instead of two | hashing 32 inputs | 0.92; 0.99 on `avx2-fma` |
| **The parity checks of words in vector lanes**, for 64 words at a time | decoding a cover: 730 ns per token before | 0.41 |
| **One reduction for each element of a word**, and code that is compiled for each layer | a table holder: 260 ns per token before; a key holder: 320 | 0.72; 0.73 |
| **Masks summed before they are weighted**, in aligned buffers | an aggregator's shares for 40, 200 and 1,000 labels | 0.85, 0.65, 0.65 |
| | a member's masks for 20, 40, 200 and 1,000 labels | **1.23, 1.08**, 0.82, 0.85 |

A member's small batch costs up to 0.3 us more, for two allocations. An aggregator now takes 1.15 ns per block. With 256-bit and 128-bit AES, its ratios for 200 labels are 0.62 and 0.65.

The masks showed no gain in two attempts, as in [masks.md](../design/masks.md), and I nearly dropped them. The disassembly had three causes: the XOR with the labels was compiled to 128-bit stores, which a
512-bit load cannot forward from; the blocks on the stack were not aligned; and a run-time overlap check kept the sums out of registers.

With 52-bit limbs, a multiplication has 60 product instructions instead of 51 and five `vpmullq`. By count, a core that is limited by those alone, such as Zen 4, could be up to 7% slower.
The parity checks were timed only with AVX-512. They take 190 instructions for 8 words there, and 440 for 4 with AVX2.

The tests of constant time pass after the curve's changes: Valgrind on `avx2-fma`, and the statistical test on all three backends (at most 2.5, with controls of 20 to 33).
A disposable Valgrind run of the masks and the holders' encoding found that the inlined encoder branched on whether a hash is 0, which a barrier now prevents. The earlier encoder had branched in
`sum_selected`. Both use secret-dependent **addresses**: the tables of masks and codewords, and the slots' rotation. That is unchanged, and no committed test covers the encoder. The masks had no finding.

## In a cluster

`steady.toml` at 12,000 queries/s for 4 s, with 200,000 identifiers, on 24 cores that builds and simulations shared, under `perf`. The executables are f742f28f in the `fast` profile, with and without
these changes, in turn.

| | without | with |
|---|---|---|
| us per query | 1,081, 999, 1,029 | 948, 968, 934 |
| curve, % of samples | 16.2, 16.3, 16.3 | 13.8, 13.7, 13.7 |
| AES and sharing | 2.9, 2.9, 2.7 | 2.4, 2.3, 2.2 |
| `crates/standby` | 2.1, 1.6, 1.8 | 1.4, 1.2, 1.2 |
| verdict fraction | 1, 1, 1 | 1, 1, **0.89** |

The shares are steadier than the times. Against all other samples, the computation fell by 20%, which is **4.3% of a query's CPU time**. The times say 8%, but also hold the host's drift. The last run
lost verdicts for a cause that I did not find; the load average was above 60. No run at 30,000/s got enough cores, so **the effect on the highest rate is not measured**.

## Tried and dropped

| attempt | result |
|---|---|
| a per-thread cache of freed blocks in front of mimalloc, as a list or as arrays, with 64 or 255 blocks of up to 1 or 8 KiB | see below |
| 256-bit IFMA vectors for up to 4 points, which have three ports | 0.84 for a server's last vector, and 0.82 for a weighted sum: about 2 us per query at 12,000/s, for a second copy of all code |
| two vectors in turn at a server | 0.89 to 0.93 against 0.90 to 0.92: no gain |
| the inversion of a request in scalar code | 8.5 us against 9.5 |

Two thirds of the samples in mimalloc's fast path are one load, of the next free block, which is cold. The cache returned the block that was freed last instead. All processes of a cluster switched
between four variants every 130 ms, and the samples of each phase were added up. In the one run that was not starved of cores (3,000 queries/s, 29 phases each), the allocator's samples fell from 182 to
110, 106 and 93. The totals were 4,039 without the cache, and 4,013, 4,140 and 4,021 with it: the miss only moves to the block's first use. Two starved runs had suggested 2 to 3%.

## Not built

| idea | estimate |
|---|---|
| SHA-512 in 8 lanes | it is 11% of a gateway's OPRF work, so 2 us per query, for a hash function of our own |
| one point's coordinates in the lanes, for the 60 doublings of each weighted sum; a divstep inversion | 14 and 6 us per request, which matters only while requests are small |
| zero shares from one AES block instead of two BLAKE3 calls | 2 us per query |
| the gateway sends 2^64j B too, and servers verify those with random weights | the verification costs what the shorter chain saves |
| a fourth server's consistent answer instead of the check element | cheaper below 8 identifiers, but two faulty servers could pass it |
| a Montgomery ladder, 5-bit windows or affine tables at a server; 6-bit windows for blinds | by count at most 1% of the OPRF |

Besides its lookup, a member spends about 45 ns on a token of a large batch: 16 on masks, 9 on the digest, and 20 on sealing, keys, flags and encoding.
Repeated identifiers already share one element, TLS already uses AES-GCM, and lookups are already prefetched.
