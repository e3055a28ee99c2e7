# A bulk change of levels withdraws the cover (open)

**Found by** the measurements of [expiry](../design/levels-by-day.md#measured) and [imports](../design/staged-imports.md).

**Symptom.** After a mass expiry at another time than midnight UTC, a lower maximum report age, a restore or many unstaged batches, the member is uncovered for 14 to 67 s or more.
It keeps answering, so verdicts omit it only if it is also slow or stops, and they say so. The maintenance advice is `not_covered` meanwhile.

**Cause.** The live levels change at once, by more than a delta holds. The holders' tables are then wrong until all shards are rebuilt.

**Why it stays.** These options were argued, and none was built.

| option | why not |
|---|---|
| Keep the old tables | A covered verdict would lack acknowledged reports, or count expired ones while the owner knows better. That trades an omission for a wrong answer. |
| Tables with exact expiry times | [Prototyped](../design/levels-by-day.md#exact-times-under-a-cover): every cover grows 2.5 to 4 times. |
| Stage every batch | An acknowledged batch would not count yet. Clients that accept this can already stage. |
| Rebuild from the timelines during an expiry backlog | It would shorten the gap to one rebuild, 21 s for 200 million identifiers, and not end it. The shards' base levels would then depend on a time that is not in the log. |

**Test.** `known_issue_change_of_more_levels_than_a_delta_holds_withdraws_the_cover`, which is expected to fail.
