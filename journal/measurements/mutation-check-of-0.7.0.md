# Mutation check of 0.7.0

Each of the 103 mutations in `testing/simulator/mutations.toml` was run before the release. CI does not run them. The check found gaps in the tests, and no bug in the product.

| result | mutations |
|---|---|
| detected by an existing test or schedule | 99 |
| undetected, and now detected by a new test | 3 |
| undetected and marked as redundant ("recovery: sync the epoch before a promise") | 1 |
| not run | 0 |

## What ran on which commit

| commit | mutations | method |
|---|---|---|
| `3a15eb02` | 84 | `scripts/check_mutations.py` |
| `9cb0661c` | 14 more | the same |
| `f454e7a8` to `c1526e2a` | the last 5, and 22 of the first 84 again | the same edits with only the protocol's unit tests and the traces |
| the same | the 4 below | `scripts/check_mutations.py`, with the new tests |

From `9cb0661c` to `c1526e2a`, only tests changed in the protocol and publishing crates. The 22 are the 15 whose file has changed since `3a15eb02`, and 7 whose detecting trace has a changed set-up.
The other 62 ran only on `3a15eb02`.

## New tests

Each passes without its mutation and fails with it.

| mutation | why the rule is needed, and why no test showed that | test |
|---|---|---|
| lost logs: never count a retired run | A second check refuses the retired run's shares, and the existing test asserted only that. Without the rule, the retired run still displaces its successor, whose position is lost and whose shares stop counting. | `retired_run_with_a_higher_position_does_not_displace_its_successor` |
| recovery: sync the merged values | A recovery ends only when a sync is reported, and the trace's stalled disk reports none. Without the rule, a sync that began before the merge lets the acceptor vote. | `sync_that_precedes_the_merged_values_does_not_end_the_recovery` |
| covering: the majority of holders decides | Without the rule, the words of one holder cover the owner although another contradicts them. No trace required the owner's omission after a tie. | `two_holders_that_disagree_do_not_cover_the_owner_without_a_third` |
| recovery: random request IDs | Four unit tests detect it, so it is among the 99. The script runs the schedules before those, and they had not ended after 50 minutes and 7 GB. A trace now detects it first. | `replies_to_an_earlier_run_complete_no_round` |

The script has no timeout, and names only the first failing test in alphabetical order. That can be an expected failure whose schedule the mutation has shifted, as it now is for "recovery: sync the merged values".
