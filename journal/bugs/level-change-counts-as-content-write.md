# A change of the level counted as a write of the content

**Found** by the independent tester of restores, a model, after [the first fix](level-change-hides-lost-amendment.md). Its developer had found the third case by reading.

| sequence | result, with exit status 0 |
|---|---|
| An amendment ends a report, which is purged. A loss undoes both, a level is pushed, and the backup is restored. | The report stayed live, and verdicts flagged the customer. |
| A level and, after a loss, an amendment have the same revision. After a second loss, a level is pushed between their restores. | The amendment was dropped, and `backup` replaced its only copy. |
| A loss undoes a renewal. A level is pushed, and the report is purged under its old expiry. | A restore did not bring it back. |

**Cause.** Six comparisons ordered two states of a report, each in its own way. Three knew that a change of the level only copies the content, and those only after the first loss, and by revision alone.
A purge had the revision of the last write of any kind.

**Fix.** A report has two parts, each with the write that set it: the content and the level. Every change of the level records the content's write, before the first loss too, and a purge keeps that write instead of the last one.
`ReportWrites::merge_with` orders both parts by one rule: the later write wins if its revision is higher too, and other values in any other order are a conflict. `PurgedRevision::compare_content` does so for a purge,
which can now be a conflict in either direction. `backup` keeps a file exactly if its restore would change a report or be a conflict. A followed directory sends the last line and the line with the latest content, and the member merges them.
`lacks_content_of`, `is_replaced_by`, `merge_level_change` and the order check of `has_diverged` are deleted.

| option | finding |
|---|---|
| pass the content's write to the old comparison of purges | The tombstone had no history for its content, so a renewal from between two losses could be erased, and an earlier amendment with a higher revision could undo the purge. |
| mark changes of the level only after a loss | One from before it still counted as content, and would undo a purge. |
| for equal contents, keep the highest history and the highest revision | That pair names a write that never happened, and outranks a later amendment. The later of the two writes is kept. |

**Cost.** 2 to 12 bytes for each report whose level has changed, in a row that the first change wrote anyway, and a few more in its line of a backup. A purge takes one more number.
A level no longer ends a conflict over the content: that needs an amendment. A purge's `revision` in the API is that of the content.

**Tests.** `storage::tests::restore_sequences` applies every sequence of up to seven saves, amendments, changes of the level, purges, losses and restores, with times and with counters as revisions, and then restores each earlier state.
A model of the manual checks the content, the level, the purge, the need for each conflict, and the rule of `backup`. It accepts either result for a report that was saved again after a lost purge.
`renewal_is_sent_although_a_later_level_change_was_purged` covers the choice among files.
