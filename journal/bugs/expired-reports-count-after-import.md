# Reports that had expired years ago counted after an import, and a purge missed them

Found by an independent tester of the operator's tools and by a tester who followed up leads, both models. After an import of 600,000 rows in date order, about a quarter counted in
complete verdicts for up to 6 s. A purge right after such an import exited with 0 and left up to half of them.

**Cause.** One log entry moves the expiry cursor by at most 1,024 reports, and an import's entries saved about 2,700. A purge took the cursor for the end of the expired reports.

**Fix.** The leader splits a write so that no entry saves more due reports than it expires. Changing how an entry is applied would have been shorter, but replicas of earlier releases would
then hold other states at the same log index. A purge first waits until the cursor has passed its limit, and fails with 503 otherwise. When many reports expire at once, the leader keeps up to 16 entries
in flight, and a node whose expiry is over 5 s late answers no lookup.

**Cost.** An import of expired reports commits about three times as many entries.

**Tests.** `reports_that_are_saved_after_their_expiry_never_count` and `purge_waits_for_reports_whose_expiry_is_due`.
