# The PRF of the masks

## Problem

For each batch, an acceptor evaluates 6 seeds of each of about 36 members, on only 5 to 200 labels. The first design
(commit `36cade2`) derived an AES key per seed and response. It took 45 us for 5 labels, of which the 1,080 AES blocks
need about 2.

## Options

`cargo bench -p nilhaven-crypto --bench operations` on an AMD EPYC with other load; fastest sample of three runs, in us
for one acceptor and batch.

| design | 5 labels | 20 | 50 | 200 |
|---|---|---|---|---|
| a key per seed and response | 45.0 | 63.2 | 91.4 | 257 |
| only one codegen unit | 25.9 | 40.2 | 66.3 | 195 |
| only CBC-MAC, with one reduction per label | 25.8 | 39.5 | 63.5 | 235 |
| both | 11.6 | 24.5 | 44.9 | 116 |
| **both, with the whole loop inside one cipher dispatch** | 8.9 | 17.4 | 34.3 | 113 |

A member's masks went from 1.8 to 0.3 us for 5 labels, and from 9.7 to 4.8 for 200.

- I blamed the key schedule, but it takes only 20 ns of the 200 per seed. Removing it gained much less than expected.
  The disassembly showed that every call into the `aes` crate's AVX-512 backend broadcast the round keys through a
  function that was not inlined, although that backend uses them only for 64 blocks or more.
- `AES(seed, AES(seed, context) XOR label)` is CBC-MAC on messages of a fixed length, which is a PRF, and needs only the
  seed's stored key schedule.
- `AES(seed, context XOR label)` would save one more block. It was rejected: a coordinator influences both inputs, and a
  search for two pairs with equal XOR would give it another response's mask.
- Products are summed in 128 bits and reduced once per label, not once per seed.

At 50 labels a batch, five acceptors together spend 8 us per query, against 270 for the OPRF, so I stopped here. The
remaining cost is 2.6 ns per block, with one block per AES instruction where the processor allows four.

## Share conversion

Sending replicated shares would take 6 field elements per identifier and acceptor. Converting them to a Shamir share
costs one multiplication per lane and seed, and sends one element. The masks, mask shares and zero shares in the test
fixture were computed by a separate Python implementation of the formulas in `docs/cryptography.md`.
