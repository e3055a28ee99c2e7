# A retry with a UDID in another form got `query_id_conflict`

**Found by** the independent tester of the clients, a model. It stays open for queries with more than 27 combinations of forms, such as four UDIDs.

**How it showed.** A query of `00008030-001A2B3C4D5E802E` had a verdict, and its retry in lower case got 409.

**Cause.** A query [keeps its form](bug-hexadecimal-device-spellings.md), and its fingerprint depends on that.

**Fix.** After a conflict, the node submits up to 26 other combinations at once, as retries that members never score. It answers 409 only if all conflict.

| Other design, not built | Why |
|---|---|
| One fingerprint for all forms | a retry in the same spelling would conflict between this release and 0.4.0 |
| Look every combination up | eight UDIDs have 6,561 |
| Compare all fingerprints at the gateway | it has no limit, but the query that siblings forward would need the forms, which changes the wire format |

**Cost.** A conflicting request with such a device takes a second round trip, and quota for each lookup. If the deadline or the quota does not allow that,
it gets a provisional refusal or 429 instead of 409. From the number of lookups, aggregators can infer that the request has such a device, but not which.

**Tests.** `a_retry_may_have_other_forms_of_its_devices`, `known_issue_a_retry_with_other_forms_of_four_udids_conflicts`.
