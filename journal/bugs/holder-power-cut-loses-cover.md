# A power cut at the holders lost a stopped owner's cover

**Found by** review, and confirmed by the independent tester of the queries' leads, a model.

**Symptom.** A member stopped at `safe`. 8 s later its holders lost power, and verdicts omitted it until it returned.

**Cause.** Holders wrote versions without a sync, [to save CPU time](../measurements/member-scale.md).

**Fix.** They sync every file again. Syncing only once the owner has fallen silent would cost less, but leaves 3 s in which the same happens, and needs more state.

**Cost.** As measured before that optimization: 8 syncs a second for each member, 1.4 millicores, and about 1 ms of each save.

**Test.** `batch_with_only_a_version_is_synced`. It replaces a test that asserted the opposite.

## What remains

A holder whose disk is full, or takes over 500 ms to sync, sends its receipts anyway, and covers from memory. The advice then says `safe`, which is true of the stop itself. If every holder of one kind is in that state
and loses power before its disk recovers, the stopped owner is omitted until it returns. Waiting for the disks would withdraw the cover at once instead, and a separate advice needs a new field in the inventories, so neither was built.
`known_issue_power_cut_at_holders_with_stalled_disks_ends_the_cover_of_a_stopped_owner` is expected to fail.
