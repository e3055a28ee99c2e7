# Covers and first starts while the time is in doubt

For a doubt of up to a day, [members now answer](lagging-time.md).

## Problem

Two wrong answers broke P7, each with a reproduction on real processes:

1. After a gap, a holder selected a cover's day by its earliest possible time, so midnight's expired reports counted.
2. A member that first started while its clocks and the aggregators' were ahead took them as right, and hid live reports.

## Decision

A member already had an interval of possible times, and answered for itself only if its levels were the same throughout. Both cases now follow that rule.

1. A holder answers only if both ends of its interval select the same day of the version. Otherwise it replies as if it lacked the version, so it neither outvotes confirmed holders nor
   counts as faulty. One confirmed holder of each kind can cover. The clock's task also refreshes the interval each second: the store did so only with each lease, so a refusal could have outlasted its cause.
2. Each node sends its observed time to the aggregators with each update: every 10 s, or each second while wall clocks contradict it. A member without an observation waits for the members' median from a
   majority of aggregators. If that is over 30 s behind the wall clocks, it starts there with a gap. The existing rules then refuse, and end the doubt when the clocks are corrected or the time is confirmed.
   An aggregator answers once every member has reported, so a founding with all members does not wait. The [other conditions](../bugs/first-start-guesses-time.md) came later.

## Options

These were rejected by argument, and not built.

| option | why not |
|---|---|
| adopt the members' median as the time | Other members could delay a member's expiry. As a bound, it can only cost a confirmation. |
| close a holder's gap by the times of members that have confirmed | One operator's mistake would expire, and purge, the reports of all. The time of a [majority of members](../bugs/reboot-leaves-time-in-doubt.md) was later accepted. |
| the owner's time in each version | It needs a publication after the outage, which an absent owner cannot make. |
| fields in `Ping` and `Status` | They are sent far more often than the value is needed. |

## Limits

- If k members first start while every member with an observation has been down since the aggregators started, their start looks like a [founding](../bugs/clocks-ahead-at-first-start.md).
- A holder cannot see whether the owner's levels differ between the days, so it also refuses for an owner without expiring reports.

**Tests.** `first_start_with_clocks_ahead` and `holders_with_unconfirmed_time` in `tests/known_issues` require no wrong complete verdict during the doubt, and a right one after it.
