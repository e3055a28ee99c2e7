# Making the threshold OPRF cheap

## Problem

A query has 2.3 identifiers on average. The direct 3-of-5 OPRF (commit `36cade2`) took 213 us per identifier over all
parties, or about 490 us per query: more than the CPU budget of the whole query.

All figures are from an AMD EPYC with AVX-512 IFMA, with other load on every core. Only figures within one table are
comparable.

## Roofline

`cargo bench -p nilhaven-crypto --bench primitives`, fastest sample, before the change of codegen units below:

| operation | us | needed per identifier |
|---|---|---|
| variable-base multiplication | 20.7 | 3 at the servers; 2 more with multiplicative blinding |
| fixed-base multiplication | 15.1 | 2 with additive blinding |
| hash to the group | 9.9 | 1 |
| decompression | 5.1 | 6 |
| compression | 4.8 alone; 2.4 each of 2; 0.6 each of 64 | 5 |
| scalar inversion | 13.1 | none with additive blinding |
| point addition | 0.22 | about 12 |

That adds up to about 147 us for requests of 2, and the chosen design measures 148 under the same conditions.

## Options

`cargo bench -p nilhaven-crypto --bench oprf_variants` implements every variant, alternates them, and checks each
result. Median us per identifier, all parties; the load differed between columns.

| variant | 1 per request | 2 | 3 | 32 |
|---|---|---|---|---|
| direct | 239 | 219 | 250 | 232 |
| only cached Lagrange coefficients | 197 | 198 | 226 | 231 |
| only unblinding merged into one multiscalar multiplication | 192 | 194 | 225 | 226 |
| only integer coefficients | 181 | 181 | 212 | 211 |
| only coefficients applied by the servers | 179 | 180 | 210 | 209 |
| only batch inversion | 239 | 212 | 237 | 216 |
| only batch compression | 239 | 208 | 231 | 208 |
| only additive blinding | 216 | 197 | 229 | 208 |
| integers, batch compression, batch inversion | 182 | 165 | 185 | 175 |
| **integers, batch compression, additive blinding** | 159 | 148 | 174 | 166 |
| the same without batch compression | 159 | 159 | 189 | 187 |
| the same with coefficients at the servers | 157 | 146 | 169 | 164 |

- **Integer coefficients.** Only some quorums have integer Lagrange coefficients; {1, 2, 4} has 8/3. Each server
  divides its share by (n - 1)! once, which makes all of them integers, at most 360 for n = 5. I expected the library's
  multiscalar multiplication to profit from short scalars. It does 256 doublings regardless (18.7 us for three 64-bit
  scalars, 21.5 for full ones), so the combination is a short double-and-add.
- **Coefficients at the servers** gain 1 to 3% more, but a server must then know the quorum, and a hedged request
  would void the answers already received. Rejected.
- **Additive blinding** replaces two variable-base multiplications and an inversion with two fixed-base ones. The gain
  is smaller than I expected, because the library's fixed-base code does not use SIMD. H + rG is uniform, like rH. The
  known weakness is that the result depends on K, so a server that supplies K can test guesses; here K is fixed by the
  signed manifest, and a wrong evaluation only gives a wrong token. The cost is a 30 KB table and 1 ms per client.
- **Batch compression** encodes 2P, not P. The three extra doublings cancel in constants of the server and the table.
- **Batching across requests** would save the rest of the compression cost, about 2 us of each of 5 compressions, or 6%.
  Measured under "Request size" below.
- **Precomputed blinds** move 30 us off a path of over 100 ms and save no CPU time. Deriving one blind from another
  would save it, but a server could then cancel them and test pairs of guesses. Neither was built.
- **Checked requests** first verified each server with variable-time 64-bit weights. They now verify the combination
  once, and each server only after a failure. That paid for constant-time, full-length weights.

## Build settings

Fastest sample of three runs of `--bench operations`, us per identifier in requests of 2, each setting alone. The last
three rows, and the fat LTO and native figures, are from an earlier series in which the first row totalled 133.

| setting | blind | server | finalize | total |
|---|---|---|---|---|
| thin LTO, 16 codegen units | 23.6 | 25.7 | 29.9 | 131 |
| one unit for every crate | 22.8 | 21.3 | 29.7 | 116 |
| **one unit for `curve25519-dalek` and this crate** | 22.6 | 21.6 | 29.3 | 117 |
| `target-cpu=x86-64-v3` | 23.5 | 23.8 | 28.2 | 123 |
| `subtle`'s `core_hint_black_box` | 25.0 | 25.2 | 28.7 | 129 |
| AVX2 backend | 24.8 | 40.5 | 30.8 | 177 |

Fat LTO (118) and `target-cpu=native` (116) added nothing to one unit. The direct implementation took 213 in the same
runs, so the total gain is 1.8 times. A checked request of 1,000 went from 169 to 109.

## A search for faster arithmetic

At 24,000 queries/s, curve arithmetic took about 340 us per query and was the largest single cost. Tokens had to stay
RFC 9497, secrets in constant-time code, and the binary portable, with no curve arithmetic of our own. One change
gained, by 5%.

**Method.** Timed one after another, the same binary gave totals from 102 to 127 us, probably depending on the load of the
sibling hardware thread. That hid the 5% in the table above, where I dismissed it. So each candidate was built as a
shared library with one codegen unit, and one process called them in turn, one operation at a time, 1,001 times. The
tables give the 2nd percentile in us; the medians were about 10% higher. The total is a model of one identifier in a
request of 8: 3 variable-base and 2 fixed-base products, 1 map, 6 decompressions, 5 compressions and 12 additions.
"AVX2" is that backend on the same processor. The driver was disposable and is not committed.

### Libraries

| library | variable base | fixed base | map to group | decompress | total | why not |
|---|---|---|---|---|---|---|
| **`curve25519-dalek` 5.1.1, IFMA** | 14.6 | 12.6 | 9.0 | 4.5 | 112 | chosen; the newest release |
| the same, AVX2 | 25.7 | 12.6 | 9.0 | 4.5 | 146 | |
| the same, serial | 45.2 | 12.5 | 9.0 | 4.5 | 204 | |
| `solana-ed25519` 0.3.0 | 25.5 | 12.5 | 8.3 | 4.1 | 142 | a fork without the IFMA backend |
| `crrl` 0.9.0 | 30.8 | 10.3 | 6.4 | 3.1 | 155 | a research library; no table for K, no batch compression |
| `purecrypto` 0.10.4 | 15.0 | 15.0 | 7.1 | 3.4 | 121 | unaudited; no table for K, no batch compression |
| libsodium (`libsodium.so.23.3.0`), a separate series | 53.8 | 17.8 | 14.1 | 4.7 | | slower; its times include encoding |
| `graviola` 0.4.6, X25519 | 24.1 | 6.9 | | | | no ristretto255 |

Read but not usable: `ed25519-simd` 0.1.0 and `commonware-cryptography-curve25519` 2026.10.0 have SIMD arithmetic, but
export only signatures or X25519. `aws-lc-sys` 0.48.0 has s2n-bignum's Edwards routines, but none for ristretto255. From
excerpts of their source only: Intel's `crypto_mb` has 8-lane X25519 and Ed25519, and Firedancer has ristretto255 but
declares only its generator's product constant-time.

X25519 cannot replace a server's product: it drops the sign of each E_i, and recovering that needs field arithmetic.
Libraries can be mixed only where a point is encoded anyway. Blinding in `crrl` would take 19.8 us instead of 21.3,
which is 1.4% of the total for a second curve library.

### Compiler settings

| setting | IFMA total | AVX2 total | decision |
|---|---|---|---|
| before | 112.3 | 145.5 | |
| **`subtle`'s `core_hint_black_box`** | 105.9 | 137.9 | kept, and included in the rows below |
| fat LTO | 105.1 | 137.1 | within noise: a second series had it 1% slower |
| `-inline-threshold=2000` | 104.1 | 134.7 | applies to every crate; 600 was 7% slower on AVX2 |
| `target-cpu=x86-64-v3` | 101.7 | 136.4 | not portable |
| `target-cpu=native`; `znver3` for AVX2 | 102.3 | 132.6 | not portable |
| no SLP vectorizer | 109.1 | | slower |
| `opt-level=2` | 114.7 | 155.6 | slower |

In a second series on AVX2 (146.2 with the kept setting): `+bmi2` 143.8, `x86-64-v2` 146.5, `opt-level=s` 188.0, two other
instruction schedulers 152 each, and more eager SLP vectorization 179.0. The `fiat` backend took 214 against 204 for serial.

A wrapper with `#[target_feature(enable = "bmi2,adx,avx2")]` for run-time dispatch gained nothing: 111.6 against 111.9,
and 111.3 against 112.8 with fat LTO. The library's functions are too large to be inlined into it.

### The barrier

`subtle`'s default barrier is a function that is never inlined. A product calls it about 600 times, and each call
forces the table entry under construction out of the vector registers. The feature replaces it with an inline barrier.

Neither barrier is a guarantee, and the standard library's documentation says so of this one. `examples/check_constant_time.rs`
therefore marks shares, blinds, weights and identifiers as undefined memory under Valgrind. On AVX2 and serial it finds
two branches: the library's assertion that a product of nonzero factors is nonzero, and the result of a checked request.
Its variable-time control gives over 300 reports. For IFMA I read the disassembly of the variable-base product: its
conditional jumps test only loop counters, and it has no masked loads. The IFMA multiscalar product and aarch64 are unchecked.

### Request size

The real `Client` and `KeyShare`, us per identifier over all parties, in three alternating runs of 101 samples:

| request of | IFMA before | IFMA after | AVX2 before | AVX2 after |
|---|---|---|---|---|
| 1 | 138, 126, 140 | 132, 120, 137 | 178, 159, 187 | 171, 151, 177 |
| 2 | 121, 123, 114 | 115, 117, 108 | 155, 162, 146 | 147, 153, 138 |
| 8 | 107, 105, 106 | 101, 99, 101 | 139, 137, 138 | 132, 130, 131 |
| 32 | 111, 106, 104 | 101, 99, 98 | 142, 141, 137 | 132, 135, 129 |

Requests of 8 cost about 8% less than requests of 2, and longer ones gain almost nothing more.

In a cluster at 16,000 queries/s on a busy host, total CPU time varied too much to show the barrier's gain: 1,455, 1,468
and 1,347 us per query before, and 1,463, 1,509 and 1,241 after, with both runs of the last pair overloaded. All curve
samples divided by those in `pow2k`, which has no barrier, fell from 3.94, 3.97 and 3.83 to 3.58, 3.60 and 3.74.

### Other ideas, none built

| idea | result |
|---|---|
| larger fixed-base tables | radix 32 takes 12.5 us and radix 64 13.7, against 12.6: scanning cancels the saved additions. They exist only for Edwards points |
| a multiscalar product of one point, which is compiled in the calling crate | 15.7 us against 13.2, and 28.9 against 23.7 on AVX2 |
| multiplicative blinding, now that an IFMA product costs little more than a fixed-base one | `oprf_variants` medians: 139 against 132 us in requests of 8, and 119 against 111 in requests of 32 |
| a pool of precomputed blinds, against cache misses in the two 30 KB tables | table scanning was about 30% of a fixed-base product in the cluster's profile, so misses cannot be a large cost |
| a shorter Lagrange combination | all 12 additions take 2.1 us; coefficients at the servers, the lower bound, gain 1.3% |
| cheaper scalar generation, or a precomputed first SHA-512 block | about 0.2% of the curve samples each |
| interleaving square roots | each is a loop inside the library; only `solana-ed25519` has a paired decompression, for Edwards points |
| the client also sends 2^128 B, to halve the servers' doublings | insecure: a client could get each half of a share applied alone, and solve it in 2^64 steps |

## What is left

These are outside the constraints, and were not built.

| option | gain | obstacle |
|---|---|---|
| eight points per 512-bit vector | `ed25519-simd` verifies a whole signature in 5.7 us in batches of 8, in variable time, while one decompression and one product take us 17.5. From that I estimate a third of the present cost, on IFMA | no library exports it, and curve arithmetic of our own is not worth the risk to the key |
| uncompressed points | at most the 6 decompressions: 24% on IFMA, 19% on AVX2 | no library above builds a ristretto255 point from coordinates, or converts an Edwards point to one |
| variable-time products at the servers | none as built (14.3 us against 13.5); 10 to 13% of the product with the high inline threshold | leaks the key share |
