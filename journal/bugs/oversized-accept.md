# A burst of refusals aborted the coordinator

**Found by** an independent tester of the query path, a model. With fewer than k members up, 3,000 queries reached a coordinator
during a pause of 120 ms. It aborted with "an accept has more than 2048 entries", and in one run its successor did too.

**Cause.** Batches were split, but one prepare took every waiting key. Refusals share their basis, so they formed one accept,
which the node's own decoder rejected, under an `expect`. A promise for such a prepare could also exceed a frame.

**Fix.** A prepare has at most 1,024 keys. That bounds its accepts, and its promise to 13 MiB with 1,024 members. A node logs and drops
an invalid frame of its own. The other messages, checked by reading:

| message | bound |
|---|---|
| handoff | had none below `coordinator_query_limit`; now 1,024 queries |
| a recovery's request for values | repeated every remaining bucket; now at most 4,096 |
| a recovery's digests | 9 MB at the longest retention period; now in pages ([unpaged-digests](unpaged-digests.md)) |
| batch, its replies, OPRF request, page of values, manifest | already bounded by their senders |

**Cost.** A batch of over 1,024 queries takes several ballots, and its nonces are stored once for each.

**Tests.** `a_burst_of_refusals_is_split_into_valid_prepares_and_accepts`, `the_largest_promise_fits_a_frame`.
