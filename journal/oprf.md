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
  Not built.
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

## What is left

The library puts the four coordinates of one point into a 256-bit vector, and computes square roots and fixed-base
products without SIMD. Arithmetic on eight points per 512-bit vector would suit this workload. From instruction counts
I estimate a third of the present cost per query, and a sixth if servers also batch across requests. This is not
measured. I found no maintained crate that does it, and curve arithmetic of our own is not worth the risk to the key.
