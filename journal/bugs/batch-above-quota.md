# A batch above 2 s of the OPRF quota was never saved

**Found by** an independent tester of the clients, a model.

**Symptom.** With an `oprf_per_s` of 1,200, a batch of 4,000 identifiers got 429 at each of 20 attempts, and 63 of 358 concurrent queries got 429 too.

**Cause.** All chunks were sent at once, and the first rejection discarded the granted ones. Each attempt spent the whole burst, which queries share, and kept nothing.

**Fix.** A batch has at most a quarter of a second of its quota in flight, and a rejected chunk is repeated for 2 s. The node keeps the last 256 chunks of
such batches, so one that takes longer than its client's timeout finishes in a retry. A server grants a bulk request under `oprf_per_s` only from the first half of the burst.

**Cost.** Such a batch gets its 429 up to 2 s later if a budget is exhausted. A client's hedge at another node spends the quota a second time. The default quotas pace no batch of one committee.

**Tests.** Those in `chunk_scheduler.rs`, and `batches_that_exhaust_the_rate_leave_room_for_queries`.
