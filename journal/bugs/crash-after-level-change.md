# A crash just after a change of levels left the previous ones in the cover

**Found by** an independent tester of the fix of [stale covers](stale-cover.md), a model.

**Symptom.** A member's new scorer gave level 4 in a verdict. The member crashed within a second, and complete verdicts had level 1 for its whole absence.

**Cause.** The store changed every level first, and the publisher withdrew at its next read. `nilhaven rescore` likewise succeeded before its levels were published.

**Fix.** Before it commits a new scorer, or the reply that ends a switch to a service, a node discards the shards and waits until the relays have synced a withdrawal.
A status shows a sweep's index only after a later entry has passed the write gate.

**What remains.** A single level from the service is live up to a second before it is in the cover, like a report that is not acknowledged yet. Withdrawing before each reply
would uncover a member at every report, and publishing at once would show the relays when levels change.
Delaying the live level until it is published only reverses the order: a slow member's cover would give the new level, and its next live answer the old one.
Declining live answers in that second would keep a member with one report a second from ever being live.

**Attempt.** In a prototype, each node answered with an identifier's previous level until a later entry had passed the write gate. `crash_after_new_level_keeps_old_level` then passed in three runs of three, against none without it.
It was dropped, because it only hides the new level for longer. After a crash 50 ms after the service's reply, the cover still had the previous level in three runs of three. It also gave forms of one device
different levels (`retokenization_keeps_the_service_level_and_copies_it_to_added_forms`), and added a second lookup for each token.

No order of steps avoids that result: a member can crash between learning a level and sending its first message, and nobody else may know the level (P3).
An expiry is known in advance, but publishing it early is the open problem of [expiry during a cover](expiry-during-cover.md).

**Cost.** A change of scorer needs what a write needs: three nodes and a majority of the relays. Its rebuild starts 2 s later. `rescore` takes a second longer, and each node logs one entry for each sweep.

**Tests.** `new_scorer_takes_effect_only_after_the_withdrawal_of_the_cover` and `sweep_counts_as_complete_only_once_its_levels_are_published`.
