# A routine reboot left a member out of verdicts until `confirm-time`

**Found by** the independent testers of queries and of their leads, both models. The clocks were right in both cases.

| case | cause |
|---|---|
| The aggregators get a rolling restart while a member's machines reboot. | The only evidence for the missing time was the uptime of the aggregators' current processes. |
| One node takes `confirm-time` alone, goes down, and returns after a reboot. Its siblings, which ran throughout, become not ready. | A higher confirmation count won even with a gap. |

**Fix.** Aggregators already hear every member's observed time. They now answer each report with the latest time that more than half of the manifest's members have reached. A node with a gap takes
that as a lower bound, from a majority of aggregators, and never beyond the agreed time. Members report every 10 s, so the bound outlasts any restart of the aggregators.

A node without a gap whose time the clocks confirm keeps it against a sibling with a gap, and takes only the count.

| option, on paper | why not |
|---|---|
| An age of the committee, which a recovery passes on. | It must never jump forward, or it overstates the gap, yet an aggregator starts at 0 and then adopts its peers'. It also does nothing if all aggregators reboot. |
| The aggregators' `CLOCK_BOOTTIME`. | It ends with a rolling reboot of their machines. |
| The median of the members that have reported. | Just after an aggregator's start, that can be one operator's mistaken confirmation. |

**Cost.** One reply of 8 bytes to each report. If most members confirm clocks that are ahead, a member with a gap follows them. One without a gap does not.
In a consortium of two, the rebooted member is needed for a majority, so only the uptimes help.

**Tests.** `outage_with_a_reboot_needs_no_confirmation_while_the_other_members_run`,
`time_of_most_members_closes_a_gap_after_all_aggregators_have_restarted`, `majority_time_needs_more_than_half_of_all_sources` and
`confirmation_with_a_gap_replaces_only_a_time_that_the_clocks_contradict`.
