# Saves got 503 while the disks were slow but working

**Found by** the independent tester of the store, a model.

**How it showed.** With syncs of 2.3 s on two of three nodes, most saves got 503 for as long as that lasted.

**Cause.** A write can wait for a free batch, for the sync in progress and for its own, and its timeout was 3 s whatever the disks did.

**Fix.** 300 ms before a write would time out, its node asks all nodes for the duration of their last slow sync. The timeout grows by three times that of the slowest disk that the write needs.
A stalled or missing node gives no duration, so without three working disks a write still fails after 3 s. A longer fixed timeout was rejected, because it would delay the 503 of every outage.

**Tests.** `saves_succeed_while_most_disks_are_slow` replaces the expected failure and its control, with six saves instead of two.

**Cost.** For 10 s after a slow sync, a write that fails for another reason can take 12 s to get its 503. Syncs of over 3 s still exceed the timeouts of replication.
