# A read of the flagged queries lost its audit entry

**Found** by the independent checker of recorded histories, a model, in three of three runs.

**How it showed.** A member lost its disks and was restored. Two of its three nodes then started on disks from before the loss, while the aggregators were slow: links of 60 ms and syncs of 700 ms.
`GET /v1/flagged-queries` returned identifiers with status 200, and the audit log later lacked that request.

**Cause.** The group runs on the abandoned history until it has read the fence. Reads of reports check the history first, but this route and flag details only wrote their entry, to that history.
By reading, the entry of a write could also go there, while the write itself waited for the real disks.

**Fix.** `record_audit_event` checks the history. Searches and flag details need what a read of a report needs. A write's entry needs the result of the history check.
Only the actions of a restore, of an unverified read and on tokens pass without one, after they have waited for a check that is in progress. Revocations and approvals do not wait.

**Cost.** A node that reaches no aggregators lists neither flagged queries nor incoming disputes. A write that is refused for an unverified history has no entry.

**Test.** `old_disks_without_a_witness_record_no_search_and_no_write`.

A purge at a node that has started without aggregators is now refused for its audit entry, before its time is checked. `leader_that_is_ahead_and_partitioned_neither_hides_nor_purges_a_report` expects that cause in its
first partition, and still the unknown time in its second.
