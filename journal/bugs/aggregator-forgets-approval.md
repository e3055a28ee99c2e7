# A restarted aggregator forgot the approval of a member that was down

**Found by** the author of an [earlier fix](withheld-approval-isolates-member.md), a model, as a cost of that fix.

**Symptom.** All members approved cohort sizes of 1, 2 and 1, one stopped, and the aggregators restarted. Verdicts then omitted that member and its former mate.

**Cause.** A minimum names no version, so only a ready node's ping shows some approvals. The coordinator kept those in memory.

**Fix.** The node saves each new one in `member-approvals.json`, by the manifest's hash. A missing or unreadable file approves nothing.

**What remains.** An aggregator that loses the file, or is down from the approval until the member stops, lacks the evidence. Its verdicts omit the member and say so, as the
known issue `aggregator_misses_approval` shows. A minimum that names its version would reach it through the relays. That is not built: relays of 0.4.0 verify the
signature over today's fields, so the minimum's frames and its file would each need a second form.

**Tests.** `restarted_aggregators_remember_the_approval_of_an_absent_member` and `approval_file_of_version_1_loads_only_for_its_manifest`.
