# Seed-compressed against explicit shares

## Problem

A member must split each level among five aggregators. With seeds it sends one masked value, the coordinator adds the
values, and every acceptor derives its share of all masks: 10 AES blocks per token at a member, and 6 per token and member
at each acceptor. The plain alternative derives nothing: one Shamir share per aggregator, encrypted to it.

## Options

Both are in `testing/privacy-model/examples/share_compression`, with the production cohort rule and encoding. Each run checks
that three different triples of aggregators open every sum to the plaintext result.

- **seeds**: the production functions.
- **explicit**: AES-GCM under a key for each member and aggregator, one ciphertext per batch. The coordinator cannot add
  ciphertexts. A retry must be able to give the chosen value to any majority, so every acceptor gets and stores all of them.
- **own share**: explicit, but an acceptor gets only its ciphertexts and stores only its sums. It is a lower bound, not a
  design: a value chosen by three acceptors could never be opened again once one of them is lost.

`cargo run --release -p nilhaven-privacy-model --example share_compression` repeats the measurement. These figures are from
the dev profile with `opt-level = 3`, on one core of an AMD EPYC at a load average near 35. All are per query of two
identifiers, with 95% of members answering. CPU is all parties together, without TLS or disk: three runs, each the median
of 41 interleaved batches. Wire bytes are hops 5 and 6; stored bytes are for one acceptor.

| members | queries per batch | shares | CPU, us | wire bytes | stored bytes |
|---|---|---|---|---|---|
| 40 | 1 | seeds | 120, 117, 117 | 3,036 | 415 |
| | | explicit | 210, 214, 224 | 34,646 | 6,851 |
| | | own share | 168, 169, 173 | 14,582 | 95 |
| 40 | 10 | seeds | 37, 37, 41 | 1,005 | 79 |
| | | explicit | 38, 37, 41 | 17,361 | 3,469 |
| | | own share | 32, 32, 34 | 6,539 | 46 |
| 40 | 50 | seeds | 31, 29, 33 | 824 | 49 |
| | | explicit | 26, 24, 29 | 15,741 | 3,152 |
| | | own share | 20, 19, 23 | 5,794 | 42 |
| 40 | 200 | seeds | 25, 27, 29 | 790 | 43 |
| | | explicit | 20, 21, 23 | 15,437 | 3,092 |
| | | own share | 20, 21, 21 | 5,654 | 41 |
| 200 | 1 | seeds | 878, 983, 974 | 13,152 | 1,652 |
| | | explicit | 953, 1,103, 1,087 | 171,378 | 33,928 |
| | | own share | 753, 910, 859 | 71,058 | 115 |
| 200 | 10 | seeds | 202, 213, 218 | 4,207 | 203 |
| | | explicit | 205, 247, 248 | 86,136 | 17,197 |
| | | own share | 144, 183, 191 | 32,024 | 48 |
| 200 | 50 | seeds | 73, 137, 149 | 3,411 | 74 |
| | | explicit | 93, 152, 178 | 78,136 | 15,626 |
| | | own share | 73, 115, 128 | 28,402 | 42 |
| 200 | 200 | seeds | 64, 124, 134 | 3,264 | 50 |
| | | explicit | 74, 140, 155 | 76,637 | 15,331 |
| | | own share | 62, 102, 105 | 24,834 | 41 |

## Decision

Seeds stay. I expected them to win on CPU too, and they do not: with 40 members and large batches explicit shares are about
5 us cheaper, because AES-GCM on a long buffer is faster than one block per token and seed. The load and the build matter
here: the acceptors' masks took about four times as long as the fastest release samples in [masks](masks.md).

Bytes decide it. At 40 members and 50 queries per batch, explicit shares need 19 times the traffic and 64 times the disk.
At 12,000 queries/s that is 189 MB/s between organizations instead of 10, and 136 GB per aggregator for an hour's retention
instead of 2.1. The 15 kB more per query would also pass through TLS twice, which the CPU column leaves out. With seeds,
stored bytes hardly grow with the number of members; only the nonces do.

Seeds have one limit that explicit shares lack: their number grows as n choose t - 1, from 10 for five aggregators to 126
for nine.
