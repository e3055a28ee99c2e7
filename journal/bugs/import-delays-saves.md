# Saves timed out behind an import into a slow store

**Found by** the store's developer, a model, in the [runs at ten times the size](../measurements/large-stores.md).

**How it showed.** While a starved member imported 7,000 to 11,000 reports a second, a live save took 2 to 3 s at the median, and up to 3.6% got 503.

**Cause.** A live write waits behind the staged bytes in flight, whose limit was fixed at about 8,000 reports. That is 80 ms for a fast store, and over a second for one that is short of CPU time or cache.

**Fix.** The limit shrinks, to a quarter at the least, while staged writes take over 750 ms.

**Test.** `window_shrinks_only_while_the_store_is_slow`.

**Cost.** If links or syncs alone make a write take over 750 ms, an import runs at as little as a quarter of its previous rate.

**What stays open.** Two batches are always in flight, so a save still times out if the store needs 1.5 s for each. One batch would halve an import's rate on slow links, and move that limit only to 3 s.
`known_issue_save_during_an_import_into_a_starved_store_does_not_time_out` is expected to fail.
