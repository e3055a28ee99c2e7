# A sweep never advanced if its calls took over 3 s

**Found by** an independent tester of the clients, a model.

**Symptom.** A healthy service needed 6 s for a full call, and the member saved a report a second. `rescore` never ended, and no status showed an error. One identifier on which the service hung had the same effect.

**Cause.** During each call another node took over and committed the level of a new report. Any reply voids those that were read before it, so each batch of the sweep was discarded.

**Fix.** A node whose reply is void reads its identifiers again, and proposes the answers for the unchanged ones without another call. Smaller batches would not help one whose bisection is slow.

**Cost.** None in the log's format. Several nodes may still score the same batch.

**Test.** `reply_of_a_slow_call_applies_although_another_node_has_replied_meanwhile`.
