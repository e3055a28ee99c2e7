# The console erased a newer report, and misstated counts and refusals

**Found by** the independent tester of the console, a model.

## The Retract dialog

It showed the report as it was listed, and `DELETE` had no condition, so it erased a colleague's later amendment unseen. The dialog now reads the report and sends `?revision=N`. After a 409 it opens again with the new content.

| option | result |
|---|---|
| read and compare in the HTTP handler | An amendment between the read and the log entry is still erased. |
| an amendment to an expired revision, then a purge, in one entry | No new operation, but a purge skips suspended reports, and leaves a weaker tombstone. |
| **a log operation that compares the revision** | Atomic, with the tombstone of a retraction. It needs data directory version 6, only so that an earlier release refuses the log. |

Its write copy is a plain retraction, because a store that replays it may lack that revision. A dispute's `retract` names no revisions: the console reads them again after the confirmation, which leaves one round trip open.

## "6 are counted" while a verdict counted 4

The console applied its own copy of the cohort rule to `answering` and `covered`, and got one number. There is none: a holder has no vote in its own queries, so a cover can be missing for one querier only, and the querier's units differ too.
The aggregator already computed each querier's count for `queries`. It now reports it as `members_counted`, and the console shows the range. `test_aggregator_counts_what_each_members_verdicts_count` compares it with real verdicts.
With 6 members and k = 3, in each of 7 pairs of stopped members both were `covered`, and exactly one querier fared worse: 4 members three times, 3 once, and a refusal three times. The forecast equalled the verdict in all 28 queries.

## "Fewer than 3 members answered" while 4 did

The protocol's rule is k live members *that count*, and one whose cohort mate is neither live nor covered does not. The console, `explain`, the manual and the type's comment all said "answered". The refusal cannot give the number,
which would tell a member about others, so each now states the rule. `explain` likewise blamed an incomplete verdict on its longest stage, even in a query of 4.5 ms; it now says that a member was absent or late.

## Empty lists

Three of the lists write an audit entry with each read, so polling them would add 28,800 entries a day for each list and tab. Not auditing empty pages was rejected, as it changes what the log proves.
An empty list instead polls a value that is not audited: the hits of the statistics, the store's identifier count, or the new `GET /v1/dispute-summary`. A report with only victims does not change that count, and still needs Refresh.

**Tests.** `tests/api/test_console_updates.py` and `retraction_of_a_revision_spares_any_other_and_is_copied_without_its_condition`.
