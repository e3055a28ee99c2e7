# The time by which reports expire

## Problem

Release 0.3.0 put the earlier of the aggregators' median and the leader's own clock into each log entry, and used the local clock
for both while it heard no majority. With real processes, a leader two days ahead and cut off expired a report of tomorrow, and a
leader a year behind revived an expired one. By reading the code: with two of three aggregators heard, their "median" is the
earlier, so one slow aggregator revives reports at every member. The choices below were made by argument.

## Options

| option | why not |
|---|---|
| the aggregators' median alone | Of two readings, one wrong clock decides. A majority that is ahead hides reports, which 0.3.0 prevented. |
| never move back | Expiry stops while a clock is behind, and an error of several clocks hides reports for good. |
| move only when the leader and the median agree | Safe, but one slow leader stops expiry and decay, and makes imported expired reports count. |
| the siblings' clocks, or a handover | A member's machines usually share a time source, and it needs a new message. |
| extrapolate from the last agreed time while cut off | It ends with a restart. A member that is cut off neither answers nor publishes, so it gains nothing. |
| the median of the aggregators and the node, else unknown (kept) | |

A threshold of aggregators plus the node is at least three clocks, so the median tolerates one error in either direction. Four of
five aggregators could outvote a right node and a right aggregator, so the node's clock, clamped to the range of the readings, must
be within 30 s of the median. A unit test enumerates every combination of behind, right and ahead for committees of 3, 5 and 7.

The wall clocks alone cannot tell a node that is behind from aggregators that are all ahead, so that rule hid reports which 0.3.0 kept.
The monotonic clock shows which side jumped. A time is therefore used only if it matches the node's wall clock or continues the last
time that was used. Otherwise it is unknown: following the node's own clock instead would revive reports after a pause of its virtual machine.
A process that starts during the error has no earlier time and follows the aggregators. That is undone by the correction, except for
a purge, which a node therefore refuses while its clock is behind theirs.

Only the leader's choice of the time changed, and an entry could always have none, so 0.3.0 replicas apply the same log.

## Shards

A shard keeps the day of its build, so a wrong day outlived the correction by up to a rotation. Discarding shards when an entry moves
the day would be simpler, but 0.3.0 replicas would not do it. The leader instead compares the builds' days with the time each second,
and writes the existing `DiscardShards`. The previous day is allowed for two hours; allowing it always would miss a clock that was one
day behind.

## Suspension

The cover lease is computed on one thread and checked on another, both in the protocol's monotonic time. Moving that whole clock to
`CLOCK_BOOTTIME` fixes every lease at once, and makes a suspension look like a paused process, which the fault tests cover. Tokio's timers
cannot follow, so a timer that was set before a suspension fires late by at most its own length. The test shifts the clock's origin;
no machine was suspended.
