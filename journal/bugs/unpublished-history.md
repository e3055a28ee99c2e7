# A history that was never published passed every later check

**Found by** an independent tester who followed leads from the code, a model.

**How it showed.** `accept-loss` ran on empty directories while the aggregators were down. The member then ran on its real volumes.
When it next started without them it was `current` and empty, and one such disk replaced two real ones.

**Cause.** Any state with a higher history number than the witness passed, whichever witness it was meant to replace.

**Fix.** The lower half of a new history's first epoch is a hash of the witness that it replaces, and a higher number passes only that
witness. The hash has a key, since aggregators see epochs and could otherwise find the log index. `accept-loss` returns once the write
gate has passed the new epoch; waiting alone would leave a window at a crash. A leader no longer publishes a new history without a witness of it.

A new operation with the witness in it was rejected: release 0.4.0 could not decode it.

A second tester, a model, found the first version too strict. It refused an acceptance by a running node of 0.4.0, and any replacement
history once the aggregators had lost every witness. A run now follows an acceptance that it sees happen, and no witness passes every history.

**Cost.** `accept-loss` and the end of a restore need a majority of the aggregators. An acceptance by 0.4.0 that is still unpublished at
the upgrade must be repeated.

**Tests.** `unpublished_history_is_behind_once_the_replaced_one_has_continued`, `loss_is_accepted_only_once_the_write_gate_has_passed_the_new_history`,
`running_nodes_follow_an_acceptance_that_does_not_name_their_witness`, `replacement_history_is_current_without_any_witness`.
