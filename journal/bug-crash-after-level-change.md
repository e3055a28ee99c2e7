# A crash just after a change of levels left the previous ones in the cover

**Found by** an independent tester of the fix of [stale covers](bug-stale-cover.md), a model.

**Symptom.** A member's new scorer gave level 4 in a verdict. The member crashed within a second, and complete verdicts had level 1 for its whole absence.

**Cause.** The store changed every level first, and the publisher withdrew at its next read. `nilhaven rescore` likewise succeeded before its levels were published.

**Fix.** Before it commits a new scorer, or the reply that ends a switch to a service, a node discards the shards and waits until the relays have synced a withdrawal.
A status shows a sweep's index only after a later entry has passed the write gate.

**What remains.** A single level from the service is live up to a second before it is in the cover, like a report that is not acknowledged yet. Withdrawing before each reply
would uncover a member at every report, and publishing at once would show the relays when levels change.
Delaying the live level until it is published only reverses the order: a slow member's cover would give the new level, and its next live answer the old one.
Declining live answers in that second would keep a member with one report a second from ever being live.

**Cost.** A change of scorer needs what a write needs: three nodes and a majority of the relays. Its rebuild starts 2 s later. `rescore` takes a second longer, and each node logs one entry for each sweep.

**Tests.** `new_scorer_takes_effect_only_after_the_withdrawal_of_the_cover` and `sweep_counts_as_complete_only_once_its_levels_are_published`.
