# The fresh lane

## Problem

P4 wants a report to show within 5 s during a mate's outage, and P5 wants mates to count only together. The fresh lane lets
a left-out member add its level for recently reported identifiers. How much that leaks had not been modelled.

## Model

`cargo run --release -p nilhaven-privacy-model --example fresh_lane`: 40 members, some down, and the others miss a batch
with probability 0.02. A running member files a report. Another queries it 100 times during the outage and 100 times after,
and knows the sets. Each row is 3,000 reports, through the production `cohort_rule`. Recall is during the outage.

| down | `cohort_size` | whose outage opens the lane | recall | reporter isolated | another isolated |
|---|---|---|---|---|---|
| 2 | 1 | no lane | 98.0% | 98.9% | 100% |
| 2 | 2 | no lane | 90.2% | 0 | 0 |
| 2 | 2 | a mate's | 95.6% | 5.6% | 5.2% |
| 2 | 2 | any neighbour's (first design, commit `55a5f41`) | 96.4% | 23.0% | 21.8% |
| 2 | 2 | **any neighbour's, with the filter** | 96.0% | 6.4% | 5.2% |
| 2 | 3 | no lane | 84.5% | 0 | 0 |
| 2 | 3 | a mate's | 94.5% | 10.2% | 0.4% |
| 10 | 1 | no lane | 98.0% | 99.2% | 100% |
| 10 | 2 | no lane | 68.4% | 0 | 0 |
| 10 | 2 | a mate's | 94.3% | 26.4% | 24.8% |
| 10 | 2 | any neighbour's | 97.6% | 72.5% | 66.9% |
| 10 | 2 | **any neighbour's, with the filter** | 96.6% | 30.3% | 24.8% |
| 10 | 3 | no lane | 51.2% | 0 | 0 |
| 10 | 3 | a mate's | 95.9% | 45.6% | 1.3% |

## Findings

**The absent mate is exposed too, and one outage is enough.** We had expected only the reporter to lose cover, and only
across two outages. But the sum holds a during the outage and a + b after it, so b appears, however old it is. With pairs
P4 makes that unavoidable. Adding only level 1, or only the new report's level, would blur the score, but `flagged_by`
would still give b's flag. With cohorts of three the difference covers two members: 0.4% instead of 5.2%.

**The first design leaked four times as much as P4 needs.** An outage opens the lanes of five members. Four of them need
it only for queries from one cohort. But an open lane was added whenever its member was left out, so each time one of their
mates missed a batch, any querier got the reporter's level alone. One member that stopped answering could keep that going.

| fix | result |
|---|---|
| Open the lane only for a mate's outage | Simplest, and enough for P4 as worded. But a running member's new reports would stay hidden from some queriers for a whole outage. |
| A third lane, or the outages in the Paxos value | Exact, but half as many response bytes again, or a new disk format. Not built. |
| **The coordinator drops such a response** (`select_usable_responses`) | 23.0% to 6.4%, for 0.4 points of recall, with no change to any format. P5 already trusts coordinators. |

The filter's remainder is that a dropped member looks absent in that batch's record, and that a member's lane closes up to
one ping later than the coordinator sees the outage end. The window's length is also that of the longest outage among all
neighbours, so a mate's short outage inherits an adjacent cohort's long one.

## Checks

`crates/nilhaven/tests/end_to_end/fresh_lane.rs` shows on real processes that a new report appears while old ones vanish
with the cohort, and that a missed batch no longer splits a pair. A model test isolates both mates without the filter, and
nobody with it.
