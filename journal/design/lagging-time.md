# Answering after a power cut, by a time that lags

## Problem

With right clocks, one cut of every machine for 35 s, or two of 12 s, refused every query until most members ran `confirm-time`. A script on real processes showed it.
No monotonic clock survives such a cut, so an outage of an hour looks exactly like clocks that are an hour ahead. A member with a report that expires in that hour refused, and at real sizes every member has one.
Gaps under 30 s were accepted, but closed by only 0.1%, so they added up.

The two errors are not equal. An expired report that counts raises a verdict, as one under a cover already can, and verdicts have a field that says so. A live report that is hidden lets a fraud pass.

## Decision

While the doubt is at most a day, and only forwards, a member works at its observed time. Three things had to follow.

**The flag.** Each reply to a batch has one bit, which depends only on the sender's clock. The coordinator stores their OR in the value, so a retry says the same after a confirmation.
That took version 5 of the decision log, and one byte for each proposal, reply and share.

**Live and covered levels (P5).** Tables have a level for each day. An owner that is still at yesterday, with holders that have confirmed today, would have two levels for one token for hours, and
two sums would isolate it. So an owner publishes only its own day, from a minute before the real midnight until its own.

**Holders of an owner that has been absent since before the cut.** Its tables have both days. Holders on different days give words that do not match, and coordinators would report them as faulty.
A batch therefore carries the members' median time while that lags. A holder answers only if that is on its own day. The coordinator can thus make it refuse, but cannot choose the day.

## Options

All but the last were rejected by argument, and not built.

| option | why not |
|---|---|
| trust the median of the wall clocks, and delete the observed time (the design review's proposal) | P7 would need most clocks to be right. |
| close each gap under 30 s at once | Every reboot could then move the time ahead by 30 s, without a bound. It does nothing for 35 s. |
| the gateway sets the flag from its own clock | A retry at a sibling, or after a confirmation, would differ. A gateway that stayed up does not lag. |
| flag only if a report's expiry is in doubt | The flag would show something of one member's reports. |
| a doubt bit inside the masked sums | It would open the number of such members, and take bits from the checks of a tally. |
| the coordinator sets the flag, and a member that lags declines a batch without it | A minority that lags would be omitted for as long as the median does not. |
| holders take the day from the coordinator | It could get the same cover for two days, and subtract. |
| pin the owner's day for the whole lag | An owner that stops at noon would then miss every midnight of its absence. |
| no limit on the lag | After a month, a month of expired reports would count, behind a flag that users see on every covered verdict. |
| the owner pins its day, and holders follow the median (kept) | |

## Costs

- Until the confirmation, every verdict has the flag, and expiry and decay are late by the gap. The alert asks for it after a minute.
- An owner that stops while its day is pinned keeps that day's levels until it returns.
- While only a minority has confirmed, and the gap spans midnight, those members do not hold for an owner that has been absent since before the cut. It can be omitted.
- Flag details have no such field, so they refuse as before while a report's expiry is in doubt.
- Clocks that all boot with the time of the cut, and are corrected later, look like a jump. Expiry is then late without the flag, as before, and only the alert shows it.

## A lost decision log after a reboot

A gateway that finds a loss after its own reboot still refuses until `confirm-time`, at its member or at any two. The same tolerance does not exist there.
For expiry, the safe error is to be late, and a lower bound on the time is enough. For P2, every ID that may have been answered must stay closed, which needs an *upper* bound.
[Old copies with clocks that continue from them](../bugs/clocks-behind-after-loss.md) give the same inputs as a cut with right clocks, so no rule serves in one history and refuses in the other.

| on paper | why not |
|---|---|
| close all IDs up to a day after the clocks | That refuses new IDs for a day. |
| trust the observed time when the clocks agree with it | It is on the same old disks. |
| serve only IDs that the gateway creates | They are new for certain. But clients must choose their IDs to retry, and all three libraries do. |

A cut that loses no synced write is no loss, and needs nobody. The refusal now raises the same alert.

## One crate

The rules were in `server`, `protocol` and `store`, and read the clock themselves. They are now in `nilhaven-time`, which takes times as arguments.
The store had four setters and three caches for the time, which were read at different moments. It now has one `TimeReading`, so a batch cannot get a lagging time without the flag.

No source could be removed. The provisional time is all that shows a jump during a founding. The median answers a first start before a majority runs, and the majority keeps one mistaken confirmation from spreading.

**Tests.** `crates/time/tests/model.rs` runs 5 members of 3 nodes through cuts, reboots, old disks, skews and jumps. On 3,000 seeds no reading was early or excluded the true time, and three confirmations always ended the doubt.
It omits clocks that are behind by just the length of the outage, which nothing can detect. `power_cuts.rs` runs the outage on processes.
