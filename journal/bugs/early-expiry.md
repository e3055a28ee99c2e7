# Clocks that were ahead deleted final answers early

**Found by** the recovery's own review, which listed it as a limit. While most aggregator clocks were ahead, deletion ran at twice the speed of the
monotonic clock, so retries got `query_expired` ever earlier within the retention period.

**Cause.** The horizon needs that speed to make up for a downtime, and could not tell one from a clock error.

**Fix.** A bucket must also be old by the monotonic clock: below a second horizon that rises at its speed, or first written a retention period ago.
The second condition makes up for a downtime. Time without a quorum now counts for both horizons.

**Cost.** A node that restarts before it has deleted anything, or after a long idle time, may once keep values for up to two retention periods instead of one and a half.

**Not fixed.**

- Clocks that stay ahead for longer than their error plus the retention period delete IDs with the wrong time, and the committee stops until real time passes them.
  Those IDs have been opened and their values are gone, so they must stay refused. Keeping the values instead would fill the disk after a clock that was behind
  is corrected, which no node can tell from this error.
- A replacement aggregator lacks the earlier mask seeds, so a retry of an earlier query needs a majority without it. Ending that needs the members to seal
  their old seeds to the newcomer, which changes the manifest. It was not tried.

**Tests.** `clock_that_is_ahead_deletes_no_value_within_the_retention_period`, `deletion_makes_up_for_a_downtime_and_for_time_without_a_quorum`.
