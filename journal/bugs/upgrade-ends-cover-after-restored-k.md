# An upgraded aggregator ends a stopped member's cover if k was raised and restored (open)

**Found by** an independent tester of recent fixes, a model.

**Symptom.** Under 0.4.0, k went from 3 to 4 and back, with every approval. One member stopped, and the aggregators were upgraded. Verdicts then omitted it and its
cohort mate, and said so. A replacement node or a new committee has the same state.

**Cause.** It is a cost of an [earlier fix](earlier-approval-keeps-cover.md). Release 0.4.0 saved no approvals, and the member's minimum matches versions 1 and 3.

**Why it is open.** A member that stopped under version 1 has not approved the lowering in version 3, and would not score under it. Its minimum has the same settings as that
of a member that stopped under version 3, and neither a minimum nor a holder's table names a manifest version. Any rule on them covers both members or neither.
Covering neither gives an incomplete verdict until the member returns; covering both reveals sums that cannot be taken back.

**Alternatives, none of them built.**

- Trusting the chain that a node holds at its first start covers both members, also at each new node.
- The decision log shows who answered under a version, but only within `retention_s`. A new committee has none, and a start would have to read all of it.
- A minimum that names its version would help new nodes, but a member that stopped under 0.4.0 has signed none.

**Avoiding it.** Upgrade or add aggregator nodes while every member runs.

**Tests.** `known_issue_an_aggregator_without_pings_suspends_the_cover_under_a_restored_k` is expected to fail.
`a_restored_k_suspends_the_cover_until_it_is_approved` is its control.
