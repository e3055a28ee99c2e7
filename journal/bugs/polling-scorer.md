# A service that polls for its cases left new reports at its fallback level

**Found by** a review of the manual's limits.

**Symptom.** The service was asked about a report before its next poll. Its answer for an unknown token stood until the next sweep, for up to a day.

**Cause.** A changed identifier was scored once.

**Fix.** It is scored again 1, 2, 4 s and so on, up to 18 hours after the first reply, and a level that differs is committed (`rechecks.rs`). Every node keeps that schedule, so it survives a change of leader.
Entries that a restart or an overflow has lost are replaced by sweeps, at delays that double from a minute.

A replicated schedule needs a new log operation, which release 0.4.0 cannot decode. Shorter intervals between sweeps do not help a store whose sweep takes hours.

**First attempt.** It ended after 512 s, swept once after an overflow, and ignored restarts. One sweep follows a restart of all nodes after about 10 s, for [another reason](rescore-hides-refusals.md), which hid that case from a service that polls every few seconds.

**Second attempt.** An idle node rechecked only 1,000 identifiers a second, so with the larger schedule an import's levels came minutes late. The independent tester of this fix, a model, found that. Rechecks now run at the rate of a sweep.

**Cost.** The service gets each changed identifier up to 17 more times, and the schedule takes up to 6 MB. A leader that has restarted causes up to 11 more sweeps in its first day.

**Tests.** `new_report_is_scored_again_without_a_sweep_also_by_the_next_leader`, `rechecks_are_not_limited_to_one_batch_per_second`, `sweeps_replace_the_rechecks_that_a_restart_has_lost`, and the unit tests of `rechecks.rs`.

## What stays open

Before its poll, the service does not have the level, so no node can. Its fallback is a valid reply, the same as for an identifier without a case.
A poll sends the node nothing. Two runs that differ only in whether the poll has found a case are therefore equal for the node until its next call, and it gives the same level in both.
Only these would close that gap:

| option | why it is no fix |
|---|---|
| Call the service for each query. | It would learn what is queried, and the response time would show a hit. |
| Leave the member out until the level is final. | No reply says that it is, so one report would end the member's answers for good. |
| Have the service announce its poll. | It can already, with `POST /v1/rescorings`, or avoid polling by using the report IDs. The node cannot make it do so. |

More frequent calls only shorten the gap: one every 5 s for 18 hours is 13,000 calls for each identifier, instead of 17.

A service can now avoid the gap without a new reply format: `NOT_FOUND` keeps the level, goes to the other instances, and [starves nothing](scoring-starvation.md).
A field "unknown" in the reply would only save the calls that split the batch. For a service that gives a fallback level, the test is `known_issue_a_polled_report_has_the_fallback_level_until_the_next_call`.
