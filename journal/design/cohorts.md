# Which members count in a sum

## Problem

Members miss batches, so two queries for one identifier are summed over different sets, and their difference can be one
member's level. Counting whole cohorts prevents that, but each absent member takes healthy ones out with it. Is there a rule
that keeps P5 and leaves fewer out?

## Model

`cargo run --release -p nilhaven-privacy-model --example cohort_rules`: 40 members, some down, and each other one misses a
batch with probability 0.02. The querier is running, and knows its own level and every set. The first three columns give
mean responders over 50,000 queries and, in brackets, the recall of an old report held by another running member. The last
two are means over 200 queriers with 300 queries each and nobody down:

- *isolated*: members whose level is a linear combination of the sums. P5 forbids this.
- *identifiable*: members that can be named when they are the only flagger, because no other member is in exactly the same
  sums.

| rule | 0 down | 2 down | 10 down | isolated | identifiable |
|---|---|---|---|---|---|
| `cohort_size` 1 | 39.20 (98.0%) | 37.24 (98.0%) | 29.40 (98.0%) | 38.99 | 38.99 |
| pairs drawn again for each batch | 38.60 (96.5%) | 36.63 (96.4%) | 28.75 (95.7%) | 39 | 39 |
| balanced halves | 38.13 (95.3%) | 35.73 (93.9%) | 27.06 (89.9%) | 0 | 38.99 |
| fixed pairs, no exception for the querier | 38.42 (96.1%) | 34.62 (91.1%) | 21.43 (71.4%) | 1 | 1 |
| **fixed pairs, the querier counts alone** | 38.37 (95.9%) | 34.46 (90.5%) | 21.04 (69.2%) | 0 | 0 |
| fixed pairs, the querier's tied to the next (first rule, commit `55a5f41`) | 38.26 (95.7%) | 34.21 (90.3%) | 20.42 (69.1%) | 0 | 0 |
| `cohort_size` 3, the querier counts alone | 37.65 (94.0%) | 32.07 (84.0%) | 15.53 (50.2%) | 0 | 0 |

## Candidates

**Pairing whoever answered** hides each single difference, but the sets reach full rank, and everybody is isolated.

**Balanced halves** looked like the answer. No member is isolated exactly when some weight vector without a zero is
orthogonal to every set. Pairs are one such structure; the smallest is weight +1 for half of the members and -1 for the
rest, so any set with equally many from each half will do. With 10 down that gains 6 responders, and the rank test passes.
It is still useless: the querier learns all levels up to one unknown offset, and levels are mostly 0 and never negative, so
the offset follows. P5 as worded is too weak, which is why the model has the last column.

**No rule can do much better than fixed pairs.** For a lone flagger the sums are its level times its own pattern of
presence. It stays unnamed only if another member has the same pattern in all sets that this querier ever sees. So the other
members must fall into fixed classes of at least two, for each querier. With 39 others the smallest classes are 18 pairs and
one triple.

**The querier counts alone.** The first rule had one class too large: the querier, its mate and the next pair. The querier
hides nobody from itself, so it can leave that class, which gives exactly the 18 pairs and one triple. This was built. It
gains 0.25 responders with 2 down and 0.6 with 10, mostly the querier itself, whose own reports are now in all verdicts
that it answers. Recall of others' reports rises by only 0.2 points. A querier can also no longer switch its mate's class
on and off by withholding its own response. The cost is that the parity of the count now shows whether that class is in.

**Not built.** A different pairing for each querier has the same cost, and lets two colluders isolate far more than their
mates. Pairing a long-absent member's mate anew is a cohort change, which a manifest can make deliberately
([cohort-changes](cohort-changes.md)). Noise would allow any set, but verdicts must be exact, and repeated queries average it out. Pairing
members whose outages coincide would help, but nothing is known about real outages yet.

## Checks

`testing/privacy-model/tests/cohort_rule.rs` runs the production rule over every set of 3 to 11 members, for every querier and
sizes 2 to 4, odd leftovers included. An end-to-end test gives each of 7 members a device of its own, so that a verdict shows
who was really added. It kills or pauses each member in turn: nobody is isolated by default, and everybody with size 1.
