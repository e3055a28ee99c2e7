# A needed quarantine was deleted, and a needless one was kept

**Deleted.** The independent tester of the store's leads, a model, returned a real directory with outcomes, disputes and an audit log but no report. It counted as empty, and a compaction deleted it.
Emptiness now covers all of those rows. Test: `real_disk_with_only_an_audit_log_is_kept`.

**Kept.** `one_real_disk_replaces_empty_or_old_ones_of_a_later_generation` once found a quarantine after a compaction, at a load average of 400, and a tester saw the same after repeated losses.
The first guess, a compaction that is recorded too early, was wrong: it waits for the history check, which writes `HISTORY`. Reading gave two other causes, and the independent tester of the operator's tools, a model, found a third. A test now forces each.
The failing run left no files, so which of them it met is unknown.

| cause | fix | test |
|---|---|---|
| An empty store counted as empty only if it had applied its whole log. A freeze under load can leave an entry unapplied. | The unapplied entries are read, and count only if their policy changes content. | `unapplied_entry_is_content_only_if_it_changes_content`. A first test with a whole group passed without the fix, and was dropped. |
| An old copy was recognized by its `HISTORY` file, which an earlier quarantine had taken. The test copies running nodes, so a copy can be corrupt. | The file is written from the state. The first version let that file delete an earlier, possibly newer quarantine, so it now says `behind`. | `old_copy_without_its_history_file_is_deleted`, `state_that_was_behind_makes_no_quarantine_redundant` |
| The second attempt of an interrupted quarantine deleted `HISTORY`, or left an empty directory. | The file is copied before `DAMAGED` is written, and a quarantine without a log and a state is redundant. | `interrupted_quarantine_is_deleted_once_its_history_is_back`, `quarantine_without_a_log_and_a_state_is_not_kept` |

A store that is corrupt before its first history check has no `HISTORY`, so its quarantine is kept and listed.
