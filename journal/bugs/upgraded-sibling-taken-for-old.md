# A node saved one form of a UDID although no sibling ran 0.4.0

**Found by** an independent tester, a model. Both cases were regressions of [an earlier fix](absent-node-taken-for-upgraded.md), and gave a complete `clear` for the UDID's other forms.

| case | cause | fix |
|---|---|---|
| A store grows from three to five nodes. | A configured peer that had never run counted as 0.4.0. | The file of releases lists unknown siblings too. If it lists only upgraded ones, a peer without a line is new, and counts as upgraded until it connects. |
| A node is down during the last sibling's upgrade, and returns while that sibling is down. | Its saved `false` took precedence over all responses. | A node also asks about siblings that it saved as old, and accepts `true` from a majority of the group. |

**Rejected.** Ignoring peers outside the Raft membership: a new generation also omits an absent node of 0.4.0. Accepting one sibling's `true`: it may predate a rollback.

**What remains.** With two nodes of five down, no majority can respond. The node with the outdated `false` saves one form until either returns, and the scan then adds the others.
A fix needs an order between the observations, which the messages lack. `known_issue_absent_sibling_counts_as_upgraded_while_another_is_down` shows it.

**Cost.** During an upgrade, one request per second to each upgraded sibling.

**Tests.** `siblings_added_to_an_upgraded_group_count_as_upgraded`, `unknown_sibling_does_not_count_as_added_after_a_restart` and `absent_sibling_counts_as_upgraded_if_a_majority_has_seen_that`.
