# Staged membership

## Problem

A member that joined alone was exposed: complete sums from before and after differ by its levels. Adding two at once was the advice of release 0.5.0,
and the privacy model shows two faults in it. Each of the two subtracts its own level and gets the other's. And the new cohort becomes the cyclic successor of the last pair,
whose members then isolate each other. A newcomer also could not import before it counted.

## Design

A staged member is in the manifest's member list, so links, quotas, budgets, the fence and publishing need no change. It is in no cohort. Acceptors derive
every set from the cohorts, so no coordinator can put it in a sum. Every node refuses a version that activates fewer than three, or than the cohort size.

| option | result |
|---|---|
| Append the new cohort, with cyclic successors | Of 6 founders, the last pair's members are isolated (`an_activation_needs_three_members_and_the_recorded_successors`). |
| Insert it after a cohort that is no pair | No such cohort exists with an even member count and the default size. Not built. |
| One cohort for all activated members | Four or more would be split by the next draft, and one absence would omit all of them. Not built. |
| Give activated pairs an existing successor | A newcomer knew that cohort's sum while it was staged, so it isolates its mate. Not built. |
| **Group them like a new consortium, and record the successors that differ from the cyclic order** | No member is identifiable in 36 random histories of 24 versions, with cohort sizes 2 to 4. None is in 18 more in which whole groups leave again. |

Chains without an activation record no successors, so `--add` and every earlier version keep their meaning, and need no new approval.

## What it does not do

- **Leavers** have no exact fix. The review names exactly the members that one removal exposes (36 random removals). The model also found that several removals together
  isolated members that no review named. It now [solves the whole history](../bugs/review-misses-exposed-members.md).
- **Holders.** The design review proposed making newcomers holders later, two in a version. They become holders at their activation instead, as with `--add`: a third state would
  need a further manifest version for every admission. An absent owner loses its cover only if newcomers displace all four of its holders of one kind.
- **Being covered** is shown by `nilhaven status`, and is not enforced. An absent newcomer takes only its own group out of a sum, which is then a sum of the version before.
- **No expiry.** A manifest that depends on a clock would let nodes disagree about the members. A staged member that does not import is removed.

A coordinator's median delay had to omit staged members. They get no batches, so their delay of 0 would have made all others look late under load.
