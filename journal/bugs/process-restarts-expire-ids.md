# Two restarts of the aggregators' processes counted as a power cut

**Found by** the independent tester of random histories, a model. No release had it.

**Symptom.** A member's node was killed, and the aggregators' processes restarted together twice before it returned. Its siblings then refused a fifth of the queries for 6 s, and an unused ID got 410.

**Cause.** Only memory held whether a restart had intact markers. After the second restart, the first looked like one [without them](../design/lost-decision-logs.md).

**Fix.** The log's metadata lists the restarts that had markers. No message changes.

**Cost.** Up to 10 bytes for each restart in the metadata of version 4. The restarts that release 0.6.0 recorded count as having had none.

**Tests.** `node_that_has_missed_several_restarts_with_markers_makes_no_id_suspect`, and the fixture of version 4.
