# A retry with a UDID in another form got `query_id_conflict`

**Found by** the independent tester of the clients, a model. It stays open for queries with more than 27 combinations of forms, such as four UDIDs.

**How it showed.** A query of `00008030-001A2B3C4D5E802E` had a verdict, and its retry in lower case got 409.

**Cause.** A query [keeps its form](hexadecimal-device-spellings.md), and its fingerprint depends on that.

**Fix.** After a conflict, the node submits up to 26 other combinations at once, as retries that members never score. It answers 409 only if all conflict.

| Other design, not built | Why |
|---|---|
| One fingerprint for all forms | a retry in the same spelling would conflict between this release and 0.4.0 |
| Look every combination up | eight UDIDs have 6,561 |
| Compare all fingerprints at the gateway | it has no limit, but the query that siblings forward would need the forms, which changes the wire format |

**Tests.** `a_retry_may_have_other_forms_of_its_devices`, `known_issue_a_retry_with_other_forms_of_four_udids_conflicts`.

## The lookups missed the deadline

**Found by** the independent tester of the fixes, a model.

**How it showed.** At round trips of 40 ms, 45 of 60 retries in another form got a provisional refusal, and so did all 60 true conflicts.

**Cause.** The lookups needed their own tokens and a second ballot, under the request's deadline.

**Fix.** The gateway keeps a conflict's votes for 200 ms. A lookup with another fingerprint than theirs conflicts at once, and the matching one opens them. Lookups go to the uplink node
like the request, since it has the votes. On processes, none of 150 retries and 150 conflicts was then refused.

**Cost.** The matching form needs its tokens. If the gateway has not cached them, that takes one more round trip, and the retry may still get a provisional refusal.
An uplink node of release 0.4.0 keeps no votes, and submits every lookup.

**Test.** `lookups_after_a_conflict_need_no_second_ballot` in the simulator.
