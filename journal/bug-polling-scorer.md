# A service that polls for its cases left new reports at its fallback level

**Found by** a review of the manual's limits.

**Symptom.** The service was asked about a report before its next poll. Its answer for an unknown token stood until the next sweep, for up to a day.

**Cause.** A changed identifier was scored once.

**Fix.** It is scored again 1, 2, 4 and so on up to 512 s after the first reply, and a level that differs is committed (`rechecks.rs`). Every node keeps that schedule, so it survives a change of leader.
If more than 65,536 identifiers are in it, as in an import, a sweep follows a minute after the last excess.

A replicated schedule needs a new log operation, which release 0.4.0 cannot decode. Shorter intervals between sweeps do not help a store whose sweep takes hours.

**Cost and limit.** The service gets each changed identifier up to ten more times. A restart of all nodes loses the schedule, and a service that polls less often than every 8 minutes still needs a sweep.

**Tests.** `new_report_is_scored_again_without_a_sweep_also_by_the_next_leader`, and the unit tests of `rechecks.rs`.

**Attempt to show the limit.** With one node and one report, a restart between the first call and the poll still gave the right level within 20 s, in 5 of 5 runs.
