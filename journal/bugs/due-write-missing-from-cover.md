# A suspension was acknowledged before it was in the cover

**Found** by the independent tester of the store, a model: during the expiry of 400,000 reports after midnight, a suspension got 200, and the cover counted the report after the member had stopped. The same held for an amendment to an expiry in the past.

**Cause.** Such a report stayed in the index until the cursor reached it, and the tables count an expiry of that day until then. The write gate ignored the backlog as long as midnight's reports remained.

**Fix.** A suspension changes the index at once. A write that is due during that backlog stops publication until the cursor has caught up, as it does at any other time of day.

**Cost.** After such a write, the member's writes wait and its cover can lapse until midnight's reports are processed.

**Test.** `suspension_does_not_wait_for_the_cursor` and `no_level_is_published_while_the_index_has_a_report_that_was_amended_to_have_expired`.
