# A member's first start trusted wrong clocks although other members knew the time

**Found by** the independent tester of the queries' leads, a model.

| case | how it showed | cause |
|---|---|---|
| All clocks are a day ahead, and the newcomer starts 10 s before the other members return. | A complete `clear` for a live report, which a purge then deleted. | After 5 s of uptime an aggregator answered "no member has a time", even if nobody else had reported. |
| All clocks are a day behind at the first start, and are then corrected. | Complete verdicts counted an expired report. | The members' time was used only if it was behind the clocks. The correction then looked like a jump. |

**Fix.** An aggregator says "no member has a time" only once k members have reported that. A member starts no observation while the members' median is ahead of the clocks.
Until then its time is unknown, and `store.clock_error` names the cause. `confirm-time` overrides both.

**A first version was wrong.** A lone founder now took no time while it waited, so if the clocks jumped before the second member started, both trusted them. `first_start_with_clocks_ahead` failed.
A waiting node therefore reports its first reading as a provisional time. Aggregators answer with the median of those only if no member has an observed time.

**Cost.** While fewer than k members of a new consortium run, they cannot tell the time. They have no verdicts then anyway, and [judge credentials by the provisional time](founder-rejects-expiring-credentials.md).

**What remains.** At a [founding](clocks-ahead-at-first-start.md) no node has other evidence. k newcomers that start while every older member is down look the same.

**Tests.** `first_start_is_answered_only_with_a_time_or_reports_of_k_members` and `first_start_behind_the_running_members_begins_no_observation`.
