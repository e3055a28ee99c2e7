# Clocks that were ahead for long stopped the committee

**Found by** the author of the [watermark](../design/aggregator-recovery.md), a model, by reading. The independent tester of the queries' leads, a model, showed it on real processes.

**Symptom.** With a retention period of 10 s, the aggregators' clocks were 60 s ahead for 90 s. After the correction no acceptor voted for 49 s. With the default period, an error of 3 hours that lasts over 4 stopped the committee for 2.

**Cause.** Query IDs with the wrong time were deleted, so the watermark passed the real time. It cannot fall: those IDs have been answered, and only a record of each separates them from new ones.

**Fix.** Deletion also waits for the median of the times that the members have observed, which no jump of a clock advances, and which `confirm-time` moves after a real gap. Members now send it to every committee.
Until they do, an acceptor uses its first reading of the clock. The log then holds the retention period plus the error. An earlier design was rejected because that can be a day, so the wait has a limit by size, not by time:
with an index of 1 GiB, or under 1 GiB of free space, the oldest 64 seconds go at each step.

| other option | result, on paper |
|---|---|
| expire intervals instead of everything below a watermark | The corrected time is inside the deleted interval. |
| only the acceptor's own monotonic clock | A restart during the error ends the protection, and nothing ends the wait after clocks that were behind. |

**Cost.** Up to 1 GiB of index, and a longer opening of the log, while the times differ. Gateways still give 410 after the retention period.

**What remains.** An error that spans more than about 100 million queries of one committee: 2.3 hours at 12,000 queries/s, or 28 hours at 1,000. The outage is then the excess. Bounded storage cannot avoid that.
The same holds if the members observed or confirmed the wrong time.

**Tests.** `clocks_that_were_ahead_for_long_do_not_stop_the_committee`, which was the expected failure, `long_clock_error_keeps_the_watermark_behind_the_real_time`,
`members_time_limits_deletion_after_a_start_with_a_wrong_clock_until_it_is_confirmed`, `store_without_spare_capacity_deletes_only_its_oldest_buckets_beyond_the_observed_time` and
`spare_capacity_follows_the_index_size_and_the_free_space`. What remains is `known_issue_a_clock_error_beyond_the_capacity_moves_the_watermark_past_the_real_time`.
