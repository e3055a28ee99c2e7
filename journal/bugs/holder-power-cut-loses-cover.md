# A power cut at the holders lost a stopped owner's cover

**Found by** review, and confirmed by the independent tester of the queries' leads, a model.

**Symptom.** A member stopped at `safe`. 8 s later its holders lost power, and verdicts omitted it until it returned.

**Cause.** Holders wrote versions without a sync, [to save CPU time](../measurements/member-scale.md).

**Fix.** They sync every file again. Syncing only once the owner has fallen silent would cost less, but leaves 3 s in which the same happens, and needs more state.

**Cost.** As measured before that optimization: 8 syncs a second for each member, 1.4 millicores, and about 1 ms of each save.

**Test.** `batch_with_only_a_version_is_synced`. It replaces a test that asserted the opposite.
