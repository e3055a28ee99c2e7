# A node of 0.4.0 that was down counted as upgraded

**Found by** the independent tester of the operator's tools, a model.

**How it showed.** In a rolling upgrade of five nodes, the last one was down for 15 s. It then showed three identifiers for one UDID, and as leader gave 409 for an identical retry.

**Cause.** The others add the further forms of a device ID once no sibling runs 0.4.0, and counted only connected ones.

**Fix.** A sibling that is down keeps the release of its last connection, which a node saves in its data directory. An unknown sibling counts as old, until it connects or another sibling has seen it upgraded.

| earlier attempt | fault |
|---|---|
| record the release when it is polled | A node that had just started missed it. |
| keep it in memory only | A node that restarted forgot it. |
| take every unseen sibling for old, without a file | Reports would lack forms whenever a node restarts while another is down. |

Nodes can disagree for a while, so that a follower saves one form under a leader that has finished its scan. [Followers therefore check the reports too](rollback-keeps-forms-marker.md).

**Cost.** A member whose node is down throughout an upgrade adds no forms until that node returns upgraded, or is replaced. Protocol 4 has one more request.

**Tests.** `sibling_of_an_earlier_release_counts_until_it_returns_upgraded`, `absent_sibling_of_an_earlier_release_counts_after_a_restart` and
`empty_node_counts_an_absent_sibling_as_upgraded_only_if_another_has_seen_that`.
