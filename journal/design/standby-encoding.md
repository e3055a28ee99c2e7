# The size of a standby answer

## Problem

The prototype sent 816 bytes per token and absent member: from each of two holders, 58 words of 7 bytes. Of those, 40 compared the
20-bit hashes of two lookups bit by bit, and 18 tested one code each. The constraints were the same privacy, the same false-positive
rate, and at most about 1e-5 undecodable tokens.

## Options

Sizes are for both holders together. Only the rows marked as built were measured; the others are calculated.

| option | bytes | undecodable per million | outcome |
|---|---|---|---|
| prototype (built) | 816 | 3.6 | |
| 18 hash bits | 760 | 9 | uses up the failure budget for 7% |
| radix 3: one word from one holder and two from the other per digit | about 790 | 3 | no real gain |
| one table instead of shard and delta | about 340 | 2 | the delta would have to return 0 for unchanged tokens, which reveals the changed ones |
| the coordinator learns hit XOR a secret bit, and selects a masked value | about 130 | | it can select the other value, and erase the owner |
| Ishai-Kushilevitz matrices over GF(2), without tags | about 400 | | a hash collision gives a wrong value instead of a failure |
| A: values affine in the code's bits, so one hit slot and a correction per bit | about 650 | 3 | adopted |
| B alone: one slot compares 7 hash bits | 768 | 7 | every code would need a 16-byte slot |
| A, and B with 3 bits per slot | about 420 | | |
| A and B, with equal lengths (built, 6c8e365) | 304 | 3.1 | |
| A and B, the table holder sending no padding (built) | **280** | 3.1 | adopted |

A works because the 14 differences are covered by four runs of four consecutive integers whose starts form a parallelogram.

B starts from the observation that a slot needs about 60 intact bits, and that a word of the prototype is either wholly intact or
wholly random. Masking noise with a simplex codeword leaves 64 of 127 bits intact for *any* difference in a 7-bit digit. The
coordinator does not know which 64, and tries all 127 masks. My first guess was that Bollobás's set-pair inequality forces about one word per
hash bit. It does so only if words are indivisible.

Plain zero tags fail with B: two masks share half of their positions, so a wrong mask would pass half of the checks. The code must
make all 29 checks depend on the other half. Of the 8,568 cyclic [127, 35] codes, 8,399 are decodable from a mask. I chose one with
sparse parity checks (seven of weight 7, three of weight 8), for which the wrong masks of the intact slot pass with probability
196 x 2^-29 in total; the ideal is 126. With three random slots and a hash collision, a token fails with probability
2 x ((196 + 381) x 2^-29 + 2^-21) = 3.1e-6. A token is wrong if a collision and one false match coincide: 9e-13, against 1.6e-12 before.
False positives of the tables are unchanged, at 2^-38 + 2^-36.

## Measurements

`measure_standby 30` and the prototype's `measure 30`, alternately, three times each, on 32 cores at a load average of 75 to 170.
Ranges of the three medians, in ns per token:

| | prototype, batches of 138 | now | prototype, batches of 5 | now |
|---|---|---|---|---|
| table holder | 434-475 | 281-301 | 745-907 | 453-529 |
| key holder | 298-347 | 155-173 | 655-821 | 262-278 |
| coordinator | 133-150 | 398-456 | 148-184 | 429-469 |

Holders encrypt 24 AES blocks per token instead of 62. **Decoding is three times slower**, because it evaluates 10 checks for 127 masks
in each of 8 slots. That is 0.6 cores at 60,000 queries/s with ten members absent, instead of 0.2; hashing, TLS and the kernel handle
a third of the bytes. Bit-slicing the eight slots into AVX2 registers might halve it, and was not tried then. Vector lanes [later](../measurements/compute-cost.md) cut it to 41%.

With 350 million entries, once, at a load average of 80: 1,978,376,400 bytes (5.65 per entry), built in 70 s on one thread. A lookup and
its words then took 369 ns in batches of 138. Sorting entries by segment before peeling builds 30 million in 6.1 to 8.0 s of wall
time, where the prototype took 9.1 to 10.8 CPU seconds. A full delta takes 7 ms, against 4.4 to 5.6.

These four runs checked 167 million tokens, half of them hits. None was wrong, and 272 hits and 274 misses were undecodable.
