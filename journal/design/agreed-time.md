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

Only the leader's choice of the time changed, and an entry could always have none, so 0.3.0 replicas apply the same log.

## When most clocks are wrong

Wall clocks cannot tell a node that is behind from aggregators that are all ahead, and nothing at all if every one is ahead. The first
answer was a filter in memory: a time had to match the node's wall clock or continue the last one. With real processes, a node that restarted
while the aggregators were two days ahead hid a report of tomorrow, and with its own clock ahead too, a purge erased it.

| option | why not |
|---|---|
| replicate the elapsed time in the log | It needs a new command, so every data directory would become unreadable to 0.3.0, and nothing would be protected during an upgrade. |
| believe a jump after it has lasted a day | A purge would still depend on wall clocks alone. |
| let the observed time catch up at twice the speed | A report would be purged early by as long as the error had lasted. |
| the aggregators' monotonic clocks, to bridge an outage of the member | They start with each process. It would only spare a confirmation after all of a member's machines have rebooted. |
| take the latest of the siblings' times | A node that starts on an empty disk under wrong clocks would mislead the others. |
| a file on each node, continued by the boot ID and `CLOCK_BOOTTIME`; the longest observation wins (kept) | |

After a gap, an outage of two days and an error of two days look the same. Expiry then follows the wall clocks, because that is
reversible and the outage is the likelier cause. A purge erases what is proven and then fails, since a short count would look like success.

Clocks that are all behind look like the correction of a wrong first start. The earlier time is used, as it hides no report. The observed time
does not follow it: otherwise one bad hour would delay expiry for good.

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
