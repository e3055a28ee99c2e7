# Audit entries were lost, doubled or served from old disks

**Found by** the independent testers of histories and of access control, both models.

| symptom | cause | fix | test |
|---|---|---|---|
| A decision with 503 had erased reports that no entry named. After 200, that entry could be lost with two disks. | The entry with the reports followed the write, on a majority. | The entry before the write names the reports, and has three copies. | `decision_is_recorded_with_its_reports_before_it_is_made`, `entry_of_a_write_needs_three_copies_and_that_of_a_read_a_majority` |
| One request had two entries after a change of leader. | The commit is retried, and appending was not idempotent. | Each request has an ID, and the state keeps the last 65,536 of each node. | `repeated_request_adds_no_entry` |
| A store that was behind served its log as complete. | The read had no history check. | It has that of a report's read. | `member_on_empty_disks_stays_covered_and_its_real_directories_win` |
| That store listed flagged queries, and its repair dropped the entry. | Entries were committed in any history. | It refuses searches and flag details. | `store_that_is_behind_records_only_what_a_restore_needs` |

**Cost.** Up to 65,536 small rows for each node. A member that is behind gets no flag details. The entries of an abandoned restore are still replaced together with what it restored.
