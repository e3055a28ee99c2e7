# A read of the flagged queries loses its audit entry

**Found** by the independent checker of recorded histories, a model, in three of three runs. It is open.

**How it shows.** A member loses its disks and is restored. Two of its three nodes then start on disks from before the loss, while the aggregators are slow: links of 60 ms and syncs of 700 ms.
`GET /v1/flagged-queries` returns identifiers with status 200, and the audit log later lacks that request. With fast aggregators, or without the old disks, the entry stays.

**Cause, by reading.** The group runs on the abandoned history until it has read the fence. Searches call `check_history_for_read` first, but this route only calls `record_audit_event`, which writes to that history.

**Fix to try.** Check the history in `record_audit_event`, so that no route can omit it. Routes that allow unverified reads must keep working. Flag details were not tried, and may have the same fault.
