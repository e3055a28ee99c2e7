# A node of 0.4.0 that was down counted as upgraded

**Found by** the independent tester of the operator's tools, a model.

**How it showed.** In a rolling upgrade of five nodes, the last one was down for 15 s. It then showed three identifiers for one UDID, and as leader gave 409 for an identical retry.

**Cause.** The others add the further forms of a device ID once no sibling runs 0.4.0, and counted only connected ones.

**Fix.** A sibling that is down keeps the release of its last connection. A first attempt recorded the release only when it was polled, so a node that had just started missed it.

**What remains.** A node that restarts meanwhile forgets that. Taking every unseen sibling for old was rejected: reports would then lack those forms whenever a node restarts while another is down.
`known_issue_absent_sibling_of_an_earlier_release_counts_after_a_restart` shows it.

**Tests.** `sibling_of_an_earlier_release_counts_until_it_returns_upgraded` and `sibling_of_an_earlier_release_counts_if_it_disconnects_before_the_first_check`.
