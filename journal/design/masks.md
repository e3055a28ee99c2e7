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

At 50 labels a batch, five acceptors together spend 8 us per query, against 270 for the OPRF, so I stopped there at first. The
remaining cost was 2.6 ns per block, with one block per AES instruction where the processor allows four.

## Parallel blocks

In the running cluster the masks cost 15 us per query and not 8, so the loop now uses the cipher's parallel blocks: 64 with
AVX-512. The 128-bit products became two 32-bit ones, since 2^32 = 2 in the field, and the compiler vectorizes them inside
the cipher's dispatch. The outputs are unchanged. The same benchmark, fastest sample of two runs:

| design | 5 labels | 20 | 50 | 200 |
|---|---|---|---|---|
| one block at a time | 8.8 | 16.7 | 31.2 | 116 |
| always whole chunks (`6798718`; from runs in which the first row was 10% slower) | 17.3 | 17.4 | 23.5 | 63.9 |
| **whole chunks, or single blocks for under a quarter of a chunk** | 11.5 | 15.6 | 20.1 | 53.9 |

A member's masks went from 4.5 to 2.4 us for 200 labels, and from 0.32 to 0.42 for 5. The smallest batches are slower, but
they occur at low rates. In the cluster the acceptors' share fell to 9 us per query ([acceptor cost](../measurements/acceptor-cost.md)).
About a fifth of the samples in the cipher are on its first loads of a seed's key schedule, which has left the cache.

## All members in one pass

An acceptor cleared, reduced and added a vector for each member. Members that count in every set of a proposal now share one vector of unreduced sums.
For 40 members, the median of 1,000 alternating calls on Zen 5, in us:

| design | 10 labels | 55 | 150 | 400 |
|---|---|---|---|---|
| a vector for each member | 23.9 | 32.9 | 68.3 | 156 |
| **one vector** | 20.8 | 27.5 | 57.9 | 131 |

The AES rounds are only a third of the cipher's loop. Padded inputs, loops of constant length and aligned buffers removed its mismatched loads and stores,
added as much setup, and showed no gain. A [later attempt](../measurements/compute-cost.md) gained 35%.

## Share conversion

Sending replicated shares would take 6 field elements per identifier and acceptor. Converting them to a Shamir share
costs one multiplication per lane and seed, and sends one element. The masks, mask shares and zero shares in the test
fixture were computed by a separate Python implementation of the formulas in `docs/cryptography.md`.
