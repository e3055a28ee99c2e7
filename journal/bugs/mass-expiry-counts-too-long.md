# Reports counted for about 10 s after a mass expiry

**Found by** the independent tester of an [earlier fix](mass-expiry-keeps-stale-cover.md), a model.

**Symptom.** 400,000 reports of a member with three nodes expired at once. Complete verdicts counted the last one for 8.6 s more.

**Cause.** Three delays added up. The nodes answered and published until expiry was 5 s late, the publisher saw the discarded shards at its next read, and aggregators use a minimum for 3 s after a withdrawal.

**Fix.** A log entry that leaves due reports to later entries shows a backlog, by the time in that entry, so no follower's clock is involved. From the first such entry, the publisher gets no levels, and withdraws.
Once the first remaining report has been due for 3 s, lookups fail too. The same case now counts the report for 4.6 s on an overloaded machine, which is within the 5 s that P4 allows a retraction.
That time is the sum of the leader's interval, the publisher's and the minimum's lease, and does not grow with the backlog.

**First attempt.** It stopped both at 1.5 s. The withdrawal could then take effect after more than 5 s, and the early declines gained nothing, because holders gave the same levels.
Members whose reports all expire at midnight would also have declined together, for backlogs that are about to end.

**Cost.** A backlog of over 3 s, instead of 5 s, takes its member out of the live ones. A shorter one can withdraw it for a second or two, without a rebuild, and relays can see that.
If the member crashes then, it is uncovered.

**Tests.** `expiry_backlog_stops_publishing_at_once_and_lookups_after_three_seconds` and `expiry_backlog_ends_when_a_corrected_clock_leaves_no_report_due`.
