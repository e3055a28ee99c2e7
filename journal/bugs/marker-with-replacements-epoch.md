# A marker counted although a replacement had voted

**Found by** the independent tester of the queries' leads, a model, by reading. It has been shown only in the simulator.

**How it showed.** An aggregator synced the epoch of its recovery alone, and stopped. Its replacement took the same epoch, and voted. The first machine returned while the
other voters were down, and counted as a source without the replacement's votes. A query ID could then be opened twice.

**Cause.** A marker was compared by its disk's epoch, which does not say who has introduced it.

**Fix.** A marker keeps the last epoch that a quorum has confirmed to be its own, and is compared by that. A marker of release 0.6.0 starts with its disk's epoch.

**Test.** `marker_does_not_count_if_a_replacement_has_taken_the_epoch_that_it_synced_alone`.
