# A node of 0.4.0 that was down counted as upgraded (open)

**Found by** the independent tester of the operator's tools, a model.

**How it showed.** In a rolling upgrade of five nodes, the last one was down for 15 s. It then showed three identifiers for one UDID, and as leader gave 409 for an identical retry.

**Cause.** The others add the further forms of a device ID once no sibling runs 0.4.0, and counted only connected ones.

**Attempt.** A sibling that is down keeps the release with which it was last seen. The reproduction on processes still shows the bug. The release is recorded only
when it is polled, so a node that has just started probably misses it. Recording it at each connection has not been tried.

**Limit.** A node that restarts meanwhile forgets that. Taking every unseen sibling for old was rejected: reports would then lack those forms whenever a node restarts while another is down.

**Test.** `sibling_of_an_earlier_release_counts_until_it_returns_upgraded`.
