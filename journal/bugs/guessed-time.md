# A member that could not tell the time counted in complete verdicts with a guess

Found by the promise check, by an independent tester of scoring and by a tester who followed up leads, both models. P7 had been given an exception for the first case.

| case | effect |
|---|---|
| all of a member's machines reboot while the clocks are ahead | Complete verdicts omitted its live reports. |
| the aggregators' clocks and the member's are set back | Expired reports counted again. |
| after such a reboot with right clocks, the leader's clock alone is behind | The same, and the status did not name the node. |
| `clock.json` is unreadable | The node started a new observation from the wall clocks, and overwrote the file. |
| a member starts after an outage | It answered live for most of a second before it expired overdue reports. |
| the node that took `confirm-time` dies within 10 s | The confirmation was lost. |

**Cause.** When the wall clocks and the observed time disagreed, the node chose the likelier one.

## Fix

Reports now expire by the observed time whenever no wall clock agrees with it. If it may be wrong, the clock gives the range of possible times. Before each lease a node checks that its state is right throughout that range,
and that no expiry is overdue. Otherwise it answers no lookup, and as leader discards the shards, which withdraws the member. A member without a report that expires in the range is unaffected.

That alone would take a member out after every power failure, until an operator confirmed the time. So each node records when the aggregators' processes started, in observed time. Their uptimes then give a lower
bound on the time after a reboot, which closes the gap if it agrees with the wall clocks. A restarted aggregator only gives a lower bound that is too low, so no process needs an identity. A majority must give the bound.

An unreadable file is kept until a sibling or `confirm-time` supplies the time. A confirmation returns once the siblings have it.

## What has no fix

While every clock has been wrong since a member's first start, nothing in the system shows it: reports expire by that time, and a purge follows it. After a correction of clocks that were ahead, the member
is in doubt as above, and no purge is early. A correction of clocks that were behind is the same observation as a jump ahead. Treating that as a doubt was tried and dropped, because one wrong time server would then take every
member with expiring reports out of the verdicts. Expiry is late in that case until `confirm-time`, which the status asks for.

## Cost

If a member's machines all reboot, and most aggregators restart before it returns, it needs `confirm-time` once a report expires in the unobserved interval. The same holds while clocks are behind as above.
`clock.json` has a new optional field, which release 0.4.0 ignores.

## Tests

`levels_and_shards_are_withheld_only_while_a_doubt_about_the_time_affects_a_report`, `node_answers_no_lookup_after_an_outage_until_overdue_reports_have_expired`, the unit tests of `observed_time.rs`, and the last
four tests of `member_clocks.rs`. One of those replaces a test that asserted the guess.

That test's check of a verdict timed out twice at first, by its own fault. Its query IDs were two days behind the committee's clock, and its querier was one whom the
cohort rule leaves only three of k = 4 members when that cohort is missing.
