# Reports of a covered member do not expire

This describes 0.5.0. Reports now expire at midnight under a cover; see [levels-by-day.md](../design/levels-by-day.md). Two prototypes for other times were not kept: one there, and [switches](../design/expiry-switches.md). [A lower bound and an exact design](../design/exact-expiry-under-a-cover.md) are on paper.

**Found by** a review of the manual's limits.

**Symptom.** A report expires while its member is down. Complete verdicts count it until the member returns.

**Cause.** A standby table has levels, and no times.

| fix | why it was not built |
|---|---|
| End the cover at the owner's next expiry. | A member files 125,000 reports a day. If they have a fixed lifetime, one expires every 0.7 s, so every cover would end at once. One flag too many for the length of an outage would become all of the member's live flags missing, and its cohort mate's too. An acknowledged report must count while its member is down. The minimum would also show the relays when reports expire. |
| Keep counting, and mark the verdict incomplete. | For the same reason, every verdict would be incomplete whenever any member is slow or down, so `complete` would no longer show an omitted member. Marking only the verdicts on an expired identifier would tell the querier which member flagged it. |
| Give each table a validity limit: its next expiry, plus a grace period. | It spares a slow member, and one with few expiring reports. For any other it is one of the two rows above, once the grace period ends: a limit is one value for all tokens, so it keeps the expired flags or drops the live ones. A member could then not stop for longer than that period, whatever the maintenance advice says. |
| Publish deltas for future times. | This is the only exact one. Aggregators would choose a version by wall clocks that the absent owner cannot check, so a clock that is ahead would hide live reports (P7). Sums would change while only the absent owner's tables do, which shows its holders the level (P5). It also needs a new version of every standby format. |

**Attempt.** In the present formats only the owner knows a time, and it knows neither when it will crash nor for how long. So a prototype withdrew while any live report had an expiry, which is the only rule that never covers an expired one.
In a consortium of six, one member had a report that expires in a year, and it and its cohort mate each had a permanent flag of level 4. Then it stopped.

| | maintenance advice | verdict | sums |
|---|---|---|---|
| without the prototype | `safe` | complete, `suspicious` | 1, 4, 4 |
| with it | `not_covered` | incomplete, `clear` | 0, 0, 0 |

It was dropped. It removes right flags in every outage, and an omitted cohort [exposes its sum](omitted-cohort-exposes-sum.md). Deltas for future times were not tried.

So a cover has the member's reports as of its last second. The error is a flag that lasts too long, by at most the outage, and never a missing one.

**Test.** `expired_report_of_covered_member` in `tests/known_issues`, which is expected to fail.
