# A flag that no member can cancel

## The problem

Every member has the sum key, so one that recognizes a token could subtract the others' levels. The verdict was then `clear` and `complete`.
Two expected-failure traces showed it, for a live member and for a key holder's blinds.

A proposed construction had a passing prototype and no proof: each member adds z = K T x beside y = a x + b + c z, where key holders know K and table holders T.
This entry is the review of its second independent reviewer, a model, who then built it. `docs/cryptography.md` specifies the result.
The arguments treat PRF outputs as uniform. They are not machine-checked.

## Each party's view

f is 1 for a nonzero level, and r = K T.

| party | newly sees | why that says nothing |
|---|---|---|
| responder | the batch's key versions | It does say something: who has not published since a manifest change. No level depends on it, and P5 holds for known sets. |
| holder | one factor key, and the pads | independent of all levels |
| acceptor | a second masked sum | It lacks a seed, as for the first. |
| coordinator | a second masked element; two sets of words; d, m1, m2 = T, o1, o2 | Words are uniform whatever their weights. u pads d, g pads m1, and p1 and p2 pad the offsets. p1 and p2 appear again only under masks. T is independent of levels. |
| querier | Z, the sum of r f | It is 0 without other flaggers, which the tally shows. Otherwise each flagger's r is uniform to it, even as that flagger's holder. So Z can be sampled from the flagger count. |
| a member that is an aggregator | the last three, with a, b and c | It is nobody's holder. It computes g from m1, but K appears only in the weights of words. |

**P5.** Each digest and position has a fresh r, so the Zs of different queries are independent given their tallies. Retries open the same stored value.

| pair | result |
|---|---|
| two aggregators, fewer than t | as one |
| two members, not both kinds of one owner under one manifest version | They know at most one factor of each r. That includes a former and a current holder, since each version has its own keys. |
| both kinds of holder | They know r, and already had all of that owner's levels. |
| a holder and an aggregator | They know r only for tokens that the aggregator covers, whose levels they already had. |
| a member and a deviating coordinator | They open each unit's sums, and the difference of any two answers for one member under one digest: r (f - f'). It is 0 unless the flag changed, and then x - x' gives the level already. |

**Integrity.** To a cheater with at most one factor, an honest flagger's r is uniform and nonzero, so Z = 0 has a probability of 2^-31. An aggregator's change (dy, dz) shifts the
tally by (dy - c dz) / a, which is uniform.

## Attacks on the proposal, and the changes

1. **z = K T x leaks** (argued). If a level changes between two answers to a replayed batch, a coordinator and a querier get r (x - x'), and so r. After a change at both
   members of a pair, Y and Z are two equations for two levels. Today (2, 3) and (3, 2) look alike. So z uses f, which is affine in a code's bits too.
2. **A change of holders** (known to the proposal). A live answer under new keys and a cover under old ones differ exactly if the member flags. Options:
   - Bind the key generation into the mask context. Useless: two openings give the difference of any two masks of one member.
   - Refuse old tables. An absent owner would lose its cover at each manifest change.
   - Never rotate. A holder that changes its kind would know r.
   - **Chosen:** the digest names each member's key version, and nobody answers under another. A coordinator can name an old version to a live member, but only
     both former kinds together know that r. With a deviating coordinator they had the old levels and every change already.
   - The keys first derived from the whole manifest's hash. An end-to-end test then lost the cover of a member that ran with a withdrawn version. They now derive from its number and holders.
3. **`is_version_1` unmasks one member's second element** (known). The proposal refuses that format under newer manifests, which leaves old consortia open. Separate PRF
   contexts need no rule, and make every new value authenticated under any manifest: a downgraded value opens to a random element.
4. **Pads must depend on whatever selects the table's outputs**, such as the day. With one u for two lookups, w - w' = K (f - f').

Still possible: inflation; lowering `known_fraud` to `suspicious`; an unconfirmed holder that erases its owner; a member with a coordinator.
A range proof needs the aggregators to exchange a round for each member before the vote, and a cover has no prover.

## Cheaper covers that fail

All are argued.

| idea | why not |
|---|---|
| One set of words for K x, and the multiplier a / K + c T | A coordinator with any member solves it for K, and recognizes a lone flagger. |
| One set for x + u; acceptors multiply the key holder's masked K by a public coefficient | Two openings with different coefficients unmask K. |
| Aggregators weight the members randomly | A querier with any aggregator identifies a lone flagger. Secret-shared weights need a multiplication, and so 2t - 1 acceptors. |
| The slot's message as the key of a longer payload | It has 35 bits, which a search finds in seconds. |
| Narrower second words, under the first's mask | 31 more bits need about 72 positions: a saving of 22%, for a new code. |

## Cost

The masks' second half and c were already computed and discarded, so they take no AES block.

| for each token | before | after |
|---|---|---|
| a live member's answer, a stored sum, a share | 4 bytes | 8 |
| a cover | 284 bytes | 596 |
| covers that do not decode | 3.1 per million | 6.2 |
| a live member's unsealing, encoding and masks | 28 to 40 ns | 44 to 48 |
| an acceptor's mask shares for 36 members | 425 to 553 ns | 405 to 462 |
| its shares of 0 | one, of 80 to 130 ns | two |
| a table holder | 124 to 164 ns | 206 to 302 |
| a key holder | 110 to 148 ns | 213 to 282 |
| the coordinator, for each cover | 255 to 363 ns | 536 to 610 |

Times are the medians of three alternating runs of `--bench operations` (50 labels) and `--example measure_standby 4` (138 tokens, fewer batches), at a load average
of about 80 on 32 cores. Both commits precede the tables' day columns.

### Near capacity

The larger covers failed `a_high_load_does_not_congest_the_network`. In the simulated `near-capacity` load, 59% of the covers were *early*: started while a second node of their owner was
still on time. Each row is the mean of groups of six seeds, and has one change. Single groups differ by up to 0.03 and more, so only the second row's loss is certain.

| | verdicts, seeds 0 to 23 | complete | verdicts, seeds 24 to 59 | complete |
|---|---|---|---|---|
| before flags | 0.996 | 0.962 | 0.987 | 0.957 |
| with flags | 0.983 | 0.937 | 0.947 | 0.938 |
| early covers 10 ms later | 0.993 | 0.952 | | |
| early covers limited to 0.1, 1 or 2 MB/s | 0.993, 0.996, 0.993 | 0.920, 0.927, 0.941 | | |
| the first two limits, lifted after 25 ms | 0.989, 0.988 | 0.931, 0.934 | | |
| none while the median member's delay is 20 ms | 0.993 | 0.956 | | |
| **the same from 12 ms** | 0.996 | 0.963 | 0.986 | 0.953 |
| the same from 8 ms | | | 0.989 | 0.946 |

The first guess, the hedge budget, was wrong: on seeds 0 to 5, doubling it gave 0.965, and halving it 0.987 with 0.86 complete. 12 ms was chosen on the first seeds and checked on the others.
At 17,000 queries/s it leaves 0.993 of the verdicts complete, as without it. The test's limit of 0.995 is above the mean over 60 seeds, before flags too, so any change of bytes can fail it.
