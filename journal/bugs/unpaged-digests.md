# A long retention period blocked a recovery over a slow link

**Found by** an independent tester who followed a lead from reading, a model. With 7 days of retention and 25 Mbit/s, an aggregator that had missed nothing was not ready after 60 s.

**Cause.** Each source sent all its digests, 9 MB, in one frame. They were due in 4 s, and requested again every second.

**Fix.** With `nilhaven-query/4` a source lists 8,192 digests at a time, and each page has its own timeout.

**Cost.** 74 round trips for each source at the longest retention period. Between a node of release 0.4.0 and any other, the digests are still one frame.

**Test.** `recovery_of_many_buckets_sends_only_small_frames`.
