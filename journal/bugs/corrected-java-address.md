# A corrected Java-form address under a used query ID gets the first verdict

**Found by** an independent tester, a model. It stays open in a consortium founded before release 0.5.0.

**How it shows.** A query with `skip_invalid` has a device and `/10.0.0.1`, which is skipped. The same ID with `/192.0.2.1` gets the first verdict instead of 409.
The address is listed as invalid, and has no verdict of its own.

**Cause.** Release 0.3.0 skipped every Java-form address, so a conflict is checked against that release's reading of the request. Only the queried identifiers reach the committee.

**Fix.** No earlier release can read a chain whose first manifest authenticates sums. In such a consortium, a node tries no earlier release's reading.

**Rejected designs for older consortia.** None was built.

| Design | Why |
|---|---|
| Answer 409 | a true retry of a query that 0.3.0 answered has the same request and the same decision, and would lose its final verdict |
| Include skipped values in the fingerprint | a retry at a sibling of 0.4.0 would conflict |
| Try the earlier reading only for IDs from before the node's start | a sibling may have [run 0.3.0 since](retry-during-rolling-upgrade.md) |

**No node can tell the two cases apart.** In one, 0.3.0 answered the request with `/192.0.2.1`. In the other, a later release answered it with `/10.0.0.1`. Both leave the same
fingerprint, that of the device, and an outcome that names no release. The same next request must get the verdict in the first case, and 409 in the second. Separating them
needs a new field in the decision, and so a new protocol. Keeping the verdict is the safer error, because the response lists the address as unchecked.

The bug ends when retries of 0.3.0's queries are no longer supported.

**Tests.** `a_corrected_java_address_conflicts_in_a_new_consortium`, `known_issue_a_corrected_java_address_is_skipped_under_a_used_query_id`.
