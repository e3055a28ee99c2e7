# A backup replaced the only copy of amendments, outcomes or reports

**Found by** the independent tester of the operator's tools, a model, and the independent tester of the store's leads, a model.

**How it showed.** Three runs exited with 0. One replaced a file whose amendment and outcome the member had lost. A slow one replaced the file of a later run. A full one replaced the base of a differential backup that had the only copy of a report.

**Cause.** The guard compared only IDs and retractions, nothing checked that the compared file was still the replaced one, and a differential backup accepted only the base with one hash.

**Fix.** The guard also compares revisions and outcomes, and after a change of history tokens, disputes and the audit log. The rename checks the destination's identity under a lock of its directory. A full backup lists those that it has replaced, and stands in for them as a base.

**Rejected.** Restoring a differential backup without any base: it would exit with 0 at a member that lacks the base's reports.

**Cost.** After an accepted loss, a scheduled backup fails in more cases, until the file is restored or moved. A file is read up to three more times.

**Tests.** `a_backup_is_neither_replaced_nor_extended_after_the_loss_of_any_of_its_contents`, `a_backup_does_not_replace_the_file_of_a_run_that_overlapped_it` and `a_full_backup_that_has_replaced_the_base_is_a_base_too`.
