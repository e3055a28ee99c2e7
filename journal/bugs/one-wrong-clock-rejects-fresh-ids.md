# One node's wrong clock gave final errors for fresh query IDs and valid reports

**Found by** an independent tester who checked recorded histories, a model.

**How it showed.** A member node's wall clock was wrong, and it had heard no majority of aggregators for 1.3 s. It gave 410 or 422 for fresh IDs and for reports, which clients do not retry, although its siblings could serve them.

**Cause.** The committee's clock fell back to the local one, and the ID was checked before a query could pass to a sibling.

**Fix.** The node keeps its last reading, and advances it on the monotonic clock. Only the node that submits a query checks its ID. Until a node has had a reading, such errors become a provisional refusal, or 503 for a report.

**Tests.** `a_cut_off_node_with_a_wrong_clock_passes_fresh_ids_to_its_sibling` in the simulator, and `a_node_that_knows_only_its_own_clock_rejects_no_report_for_its_date`.
