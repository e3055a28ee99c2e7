# Review of the standby construction

## Problem

The tables, the word encoding, publishing and covering were checked against P3 to P7 by a reader who wrote none of them. The encoding
needed the most care, because it replaced a published construction ([standby-encoding](../design/standby-encoding.md)).

## A holder could remove an owner from its own query

The coordinator kept a holder's words and its vote in two fields, and accepted either kind of reply to either kind of request.

1. Asked for the hash, the holder sent the words of other tokens, which decode to level 0.
2. The mismatch made the coordinator ask it for its words. It sent the correct hash, which replaced its vote but not its words.
3. The honest holder's vote now counted for the altered words.

One member thus got an absent owner's exact level, if it came before the honest supplier in the owner's list of holders. The mismatch
was gone when the query closed, so nothing was logged. `privacy::faulty_holder` reproduced it on real processes for both kinds.
Holders that only altered or withheld the requested part gained nothing.

| fix | outcome |
|---|---|
| store the hash with the words | insufficient: decoded values are cached by holder, so a second, correct set of words could confirm the first |
| accept words only when they were requested (built) | a holder is asked for words once, and its words are its last reply |

## The encoding

No fault was found. With AES as a PRF, the coordinator's view of one lookup can be simulated from its blinded result:

| part | why it is independent of the level |
|---|---|
| either holder's words alone | each slot has its own pad |
| a digit slot with different prefixes, and the hit slot of a miss | the pads are independent |
| a digit slot with equal prefixes and digits | the two masks are complementary, so noise covers all 127 bits |
| the decodable slot's position | one of four, rotated uniformly |
| its mask | the XOR of two different simplex words on a miss, a drawn one on a hit: uniform over the 127 nonzero words |
| its message and the corrections | the offset, the code mask or miss selection, and the correction pads are each used once |
| failure | 2^-21 in both cases, plus false matches, which depend only on the above |

The argument needs both holders to encode the same tokens. Each derives the PRF key from a digest that it computes itself, so
different batches give independent words.

## Accepted, and stated in the threat model

- Words that only one holder has supplied by the cut-off are used in other members' queries. The design expected that only from the
  last running holder, but a querier chooses its cut-off, so the nearest holder suffices. Requiring two votes would leave an owner
  uncovered whenever one holder of a kind is left, and two members can learn levels offline anyway.
- Such a holder can also corrupt only the hit slot, so that decoding fails exactly on hits. It sees the result only if that takes the
  query below k and the querier retries. This was reasoned, not reproduced.
- Holders cannot tell whether an owner is absent, so an aggregator and a holder can look up a live owner's levels, outside any query quota.
- A holder knows in which of its queries an owner was covered, and can attribute a write that live answers have and covered ones lack.
- Holders do not compare a table's size with the owner's declared capacity.

## Limits of the tests

`privacy::independence` compares the frequency of each bit between levels, on 240 tokens each. It finds a missing mask or pad, and not a
small bias. The distribution tests in `crates/standby` have more samples.
