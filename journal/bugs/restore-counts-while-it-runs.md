# A restore at a current store counted while it ran

**Found by** the independent tester of the restores, a model. After `accept-loss`, a restore's batches counted as they arrived, so complete verdicts showed a state that the member never had.

**Cause.** Only a store that is behind withheld its levels.

**Fix.** The batches of `restore` are marked as partial. The first one that changes a report sets a replicated flag, in the same transaction. While it is set, the member gives no levels and withdraws its cover,
but its nodes stay ready and save reports. The end of the restore clears it, and so does `accept-loss`. `nilhaven status` and a failed `restore` name both remedies.

| option | finding |
|---|---|
| withhold from the start | A restore that changes nothing, such as a repeated one, would omit the member for no reason. |
| make the store behind again, so that its holders answer | It would refuse the bank's live reports for as long as the restore runs. |
| stage the batches | Staging hides only new tokens, and reveals them shard by shard. |
| end the flag by a timeout | An interrupted restore would then count as complete. |

A purge is refused meanwhile too. A backup of 0.6.0 has a suspension as its report's expiry, which only the last pass over its disputes corrects, so a purge could have erased that report.

**Cost.** The member and its cohort are missing meanwhile, as in any outage without a cover, from verdicts that say so, and an interrupted restore needs the operator. Retractions and disputes precede the reports, and still count as they arrive.
`import --rebuild` at a current store is unchanged, like any import.

**Tests.** `verdicts_omit_a_current_member_from_its_first_restored_report_until_the_restore_ends`, `purge_skips_every_report_until_a_restore_has_finished` and `a_current_member_counts_only_after_the_last_report`.
