# A restore or an import succeeded although its store was replaced

**Found by** an independent tester of the operator's tools, a model. The stale checkpoint was a documented limit.

**How it showed.** The nodes restarted on empty directories during a restore, which then reported 150,000 saved reports and started a
new history with 117,000. An import continued from its checkpoint in a restored store, and skipped up to 40,000 rows.

**Cause.** Batches are retried across restarts, and nothing tied them, the checkpoint or the final `accept-loss` to one store.

**Fix.** The status has two IDs. `history_id` names a current store, whose witness covers every acknowledgement. It is part of the
checkpoint's fingerprint, and an import, an export or a backup fails if it has changed at the end. `generation_id` names the generation, for
`restore` and `import --rebuild`. The acceptance carries it, and the store compares it in the run that commits. A restore starts over
after a change, and never accepts a loss that happened while it ran.

At first only the acceptance compared it. A second tester, a model, showed that a restore without `admin` then advised accepting a
partial store. The restore now compares first, and its advice names the generation.

The log's founder and history number alone were rejected for a restore: a second start from the same old snapshots has the same ones.

**Cost.** A restart of most nodes on their real directories also repeats a restore, within the import budget, or fails a rebuild.
Without `--generation-id`, `accept-loss` still accepts whatever the store has. A checkpoint of 0.4.0 is ignored.

**Tests.** `an_import_starts_over_after_the_store_was_replaced`, `a_restore_starts_over_in_a_replaced_store_and_accepts_no_later_loss`,
`loss_is_accepted_only_in_the_expected_generation`, `a_restore_advises_an_acceptance_only_for_a_store_with_every_report`,
`an_export_fails_if_the_history_changes_between_its_pages`.
