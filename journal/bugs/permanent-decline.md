# A table that fit was declined for good

**Found by** an independent tester of standby answers, a model.

**Symptom.** Holders had room for 1.6 times a member's table. After one import they all declined it, and the member stayed uncovered.

**Cause.** During a rebuild a holder has the old shards and the new ones. The room that it required for a retry was 1.25 times that peak, which
always exceeds the limit that the peak had reached.

**Fix.** The required room counts one set of shards. After ten minutes the node retries regardless, because the table or its deltas may have shrunk.

**Cost.** A table that does not fit is partly fetched every ten minutes. A rebuild without room for two copies still costs a minute of cover.

**Test.** `table_that_fits_once_is_accepted_again_after_a_rebuild` in crates/publishing/tests/simulation.
