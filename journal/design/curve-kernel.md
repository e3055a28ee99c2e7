# The lane-parallel curve kernel

## Problem

Curve arithmetic was 54% of the CPU time of 0.2.0 at 27,000 queries/s. `curve25519-dalek` spreads one point over a vector's
lanes, and takes square roots serially. The OPRF always has several independent points, and no library offers one in each lane
([oprf.md](oprf.md), whose two benchmark programs are in d6730d8).

All times are from a Zen 5 virtual machine at about 3.2 GHz, at load averages of 15 to 300. Only figures within one table are
comparable. Nothing here was measured on a processor without IFMA: `avx2-fma` was forced.

## Result

Microseconds per identifier, with 2 identifiers at the gateway and 32 at a server. Each cell is the fastest sample and the
median of three runs, with all five programs running at once.

| | blind | each server | finalize | verify | all parties, fastest |
|---|---|---|---|---|---|
| 0.2.0, IFMA | 27.0, 37.2 | 21.6, 30.0 | 32.0, 53.1 | | 124 |
| `avx512-ifma` | 6.1, 7.0 | 4.5, 5.1 | 4.3, 5.4 | 1.3, 1.6 | 25 |
| 0.2.0, AVX2 | 30.1, 38.2 | 43.6, 54.1 | 36.7, 55.1 | | 198 |
| `avx2-fma` | 9.5, 11.4 | 14.3, 24.0 | 5.5, 7.9 | 4.7, 6.7 | 63 |
| `portable` | 37.6, 60.9 | 55.8, 86.3 | 10.0, 13.6 | 12.8, 19.1 | 228 |

An earlier series gave 115 and 167 for 0.2.0. A prototype separated the two large changes on an idle machine: lanes alone took
the total from 111 to 22 (AVX2: 145 to 73), and uncompressed points then to 17 (57). Integer AVX2 lanes gave 95.

## The floating-point field

A limb product takes four operations. Two changes to the prototype's representation cut a multiplication from 179 vector
operations to 171, and a squaring from 122 to 111, by count:

- Limbs are fractions, so a carry is one `vroundpd` instead of an addition and a subtraction.
- Each column's bias cancels against the next column's, so five of six are never subtracted.

The rest was the compiler's scheduling. Each row is one alternating comparison, of the median us per point:

| change | measured on | before | after | kept |
|---|---|---|---|---|
| field operations as calls, instead of inlined into each formula | variable base | 20.3 | 17.7 | yes |
| an empty `asm!` barrier after each accumulation | variable base | 16.6 | 16.7 | no |
| the accumulation itself in `asm!`, three columns at a time | variable base | 15.1 | 14.5 | yes |
| the second factor read again instead of spilled | variable base | 15.0 | 14.1 | yes |
| squarings inlined in exponentiations | hashing 2 inputs | 5.7 | 4.5 | yes |
| everything inlined again, after those changes (ratio to IFMA in the same run) | variable base | 3.85 | 3.84 | no |

My first guess, that `#[inline(never)]` kept the multiplication out of line, was wrong: on a function with
`target_feature`, it took effect only for callers with the same features.

**Roofline.** A variable-base product of four points is about 360,000 arithmetic operations: 7 us per point at four per cycle.
The fastest sample is 11.1. A multiplication is 274 instructions, since a three-operand FMA overwrites an input and every product
needs a register copy. About 240 seem possible by hand. With IFMA, the fastest sample is 3.1 us.

Rejected by operation count, without being built: the Montgomery ladder (353,000 before the extra multiplication of a projective
input and the recovery of y), 5-bit windows (longer scans cancel five saved additions), Karatsuba, and twelve limbs that need no
error terms. A sliding window would reveal the key share through branches. Interleaving two vectors at a server was not tried.

## A second pass over the kernel

On Zen 3, `avx2-fma` was 45% of a cluster's CPU time. Each figure below is the median ratio to the kernel above, over 300
alternating runs on Zen 5 at a load average near 100. Products are of 32 points, and weighted sums of 256. Instructions are
Valgrind's count for one call of each, with setup.

| variant | million instructions | product | weighted sum | kept |
|---|---|---|---|---|
| the kernel above | 11.5 | 1 | 1 | |
| A: right factors as memory operands, three columns at a time | 10.7 | 1.02 | 1.01 | no |
| B: A, with squarings inlined and the table scan out of line | 10.8 | 1.00 | 1.03 | no |
| C: B, with one call for each doubling | 10.8 | 0.98 | 1.03 | no |
| C with register operands, two variants | 12.0, 11.6 | 1.01, 0.99 | 1.06, 1.03 | no |
| D: C, with all six columns at a time | 10.7 | 0.94 | 0.97 | yes |
| D with squarings in row order | 10.7 | 0.95 | 0.97 | no |
| D with three software-pipelined columns | 11.3 | 1.00 | 1.03 | no |
| D with multiplications inlined | 10.7 | 1.02 | 1.03 | no |
| E: D, with joint tables for sums, and 248 doublings instead of 252 | 9.7 | 0.94 | 0.82 | yes |

I expected time to follow the instruction count, and 19% from removing copies and spills. Variant A disproved that: 7% fewer
instructions were slower. The gain came from six independent FMA chains instead of three, which memory operands made room for.
A multiplication is now 249 instructions. Compressing two points became 3% slower. Decoding and encoding take only 0.4 us per
point together, and were left alone.

A weighted sum now has one table for four vectors, of their sums under all signs, and each addition consumes one bit of four
weights. That is 19.5 additions per vector instead of 24, with the same result. By count, a sum of one or two vectors is slower,
since it still takes 78 additions. The four saved doublings are 1% by count, and did not show on `avx2-fma`. With IFMA, over 100
longer runs, E gave 0.98 for products and 0.97 for sums, but 1.37 for a process's first three sums.

The table in docs/cryptography.md was then measured again, with 15 runs instead of three. Most of its difference from the table
above is sampling: a server's fastest evaluation on `avx2-fma` was 15.6 us in the first three runs, and 10.6 in all 15.

Rejected by operation count: affine tables through one inversion per batch (13,000 operations saved per vector, and 8,000 plus
the inversion spent), and seven limbs whose low 32 bits come from integer multiplication (the conversions cancel the gain).

## A third pass: 27 limb products

With AVX2 the curve was still a third of a query's CPU time. Each ratio below is to the kernel above, from 1,500 alternating calls in one process on Zen 5 at
load averages of 20 to 120. Other work slowed the core for some calls: "fast" is the median ratio of the fastest eighth, and "slow" of nearly the slowest.
**Nothing was measured on Zen 3.**

With u = 2^85, the even and the odd limbs are two polynomials in u, and a product is a 2 x 2 Toeplitz matrix times a vector. That takes three
polynomial products instead of four. Karatsuba's form had been rejected because it adds both parts of every column afterwards. In this form the
shared product is only the initial value of the other two sums. A multiplication falls from 171 operations to 150.

| variant | instructions in a multiplication | variable base, fast | slow | kept |
|---|---|---|---|---|
| the kernel above | 249 | 1 | 1 | |
| 27 products, right factors in memory | 250 | 1.04, over all calls | | no |
| 27 products, right factors in registers | 252 | 1.00, over all calls | | no |
| that with intrinsics and empty barriers | 246 | 0.97, over all calls | | no |
| 27 products and the squaring as assembly text | 224 | 0.97 | 0.91 | yes |
| and the multiplication inlined | | as the row above, over all calls | | no |
| and a table addition that writes its result in place, and each square used at once | 224 | 0.93 to 0.94 | 0.85 to 0.91 | yes |

The compiler spent the saved operations on spills. The text therefore names its registers, and the interval proof interprets that text. In three runs of the final code,
fixed-base products took 0.89 to 0.94, weighted sums 0.87 to 0.89, and hashing to the group 0.91 to 0.92. **Compression takes 1.06 to 1.09**, 0.1 us more: its chain of
squarings now passes through memory. With IFMA, weighted sums take 0.95, and the rest 0.94 to 1.02. Valgrind and the timing test pass.

`llvm-mca` gives 72 cycles for a prototype of the text on Zen 3, against 88, and 85 against 95 on Ice Lake. Its figures are near the measured latencies, not the throughput.

**Roofline.** Four points now take about 336,000 operations, which is 6.6 us per point at four per cycle and 3.2 GHz. The fastest samples are 9.4. A stream of independent
products reaches 3.8 operations per cycle, but every real multiplication about 3.0, with 210 instructions or 246. I guessed that the carry's latency was the cause, and it is not:

| attempt, on a multiplication alone | cycles |
|---|---|
| the kernel above; 27 products with three chains at a time; with six | 56; 51; 52 |
| the previous product's carry interleaved with the next one's products | 52 to 56, against 53 in that run |
| a random search over instruction orders for 40 s | 1 to 2% fewer |

Interleaving two vectors was therefore not built. Only fewer operations help, and by count little is left: sharing a prepared factor between two products 1.4%, and cancelling biases 1.2%.
The table scan is 4.5%; a load by the lanes' common index would reveal the key share through the cache. Decoding and encoding are 3%, and have no square root.

In two runs of `steady.toml` at 30,000 queries/s, the servers evaluated about 7.1 elements per query, with hedges, checks and reports. Three for each of 2.3 identifiers are 6.9.
A job had 36 elements, which fill 96% of the lanes of vectors of four. Holding requests back to fill the rest would delay those by a step.

## Limb bounds

The fields are generic over their vector type, so a test runs the real formulas on intervals. The margin is thin. Intervals do not see that the terms of
the shared product cancel, and bound a product of sums of 3 and 4 terms by 1,030 where 1,024 is exact. A doubling therefore doubles z^2 before its carry, at no cost, and
multiplies two sums of 3 terms. Sums of 4 terms are the test's controls.

## The fallback

`curve25519-dalek` cannot build a point from coordinates, so it cannot read the new wire format. The fallback is the same group
code on `fiat-crypto`'s field, with a carry after every addition. It is slower than 0.2.0's AVX2 path, and was not compared with
0.2.0 on ARM. A lone element at a server is no faster than before on any backend.

## Constant time

Valgrind finds no secret-dependent branch or address on `avx2-fma` and `portable`. The first statistical test compared raw times,
and failed: under load it missed its control, a leak of one addition, on `avx2-fma` (t = 2.7). Taking each time relative to its
batch's median gave controls of 13 to 29, and at most 2.5 for the 21 real cases.

## Verifying every evaluation

Sampling could not stop a server that corrupted only requests of one element. Checking each request before use would cost a third
element for every two. The deferred check costs two weighted sums, the "verify" column above.

- One check for each server would take three times the sums. The check is on the combined result instead, and only a failure
  leads to sums for each server.
- Those sums go to any quorum, and interpolation gives the others' correct answers, so silence does not protect a server.
  Each answer in that quorum is checked separately: otherwise two servers could implicate a third.
- Soundness does not depend on hiding the check. It is appended to a query's request when there is one.
- An excluded server is used again when it reconnects, which would have given it a new second each time. A failure therefore
  switches the gateway to checks before use for 10 minutes.

## Import

The target of 200,000 identifiers/s was not shown. With other jobs on every core, 1,000,000 rows took 11.9 s with 16 batches in
flight and 9.1 s with 48. Later runs under heavier load gave 21,000 to 52,000 rows/s. The nodes used 64 us of CPU per row with
IFMA, of which the OPRF's threads had 34% and the store's 58%. The store's disk threads take 5 us per row on each node. The default
`import_per_s` quota is 100,000, and was left alone because it also limits enumeration.
