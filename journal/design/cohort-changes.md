# Cohorts under membership changes, and what k tolerates

## Problem

Sums over whole cohorts hide a member only while the cohorts stay the same. If {a, b} becomes {b, c}, a party that asks
on both sides learns a − c. Every altered cohort is such an opportunity, so a change of members should alter few.

## Options

| assignment | cohorts altered by removing one of 40 members, size 2 |
|---|---|
| Split the sorted member list again | all from that member on: up to 20 (by counting; not built) |
| Keep the removed member as a permanently absent placeholder | 1, but its cohort mate is never counted again (not built) |
| Keep full cohorts; pool the rest with newcomers; leftovers join the largest cohort, which splits when it can | at most 2 |

The last one is in `crates/manifest/src/cohorts.rs`, and a property test checks the bound for sizes 1 to 4 over random
sequences of additions and removals. Leftovers join the *largest* cohort so that oversized cohorts do not accumulate:
the next leftover splits it. A newcomer takes a removed member's index in the list, which keeps each cohort's cyclic
successor, and so the querier's cohort rule, unchanged.

## Tolerance

The obvious formula, (members − k) / cohort size, gives 10 absences for 40 members and k = 20. The answer is 9. For a
querier in a cohort of two, its mate and the next cohort count together, so one absence excludes three members. The tool takes
the largest units first for each querier. A test compares it with an exhaustive search over all absence sets for up to
10 members.

The rule matters most in small consortia. The set-up tests first used 6 members with k = 3 as a healthy example, and
failed on the tool's own warning: under the first cohort rule (see [cohorts](cohorts.md)), that choice tolerated no absence at all.
