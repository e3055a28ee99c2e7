# A rerun revived a row that had been saved without one cell

**Found by** the independent tester of files, a model, before any release had the bug.

**How it showed.** Release 0.6.0 imported a row without `report_id` under `--skip-invalid`, and dropped its padded CPF. The report was retracted. After the upgrade, the same command saved the row again.

**Cause.** Padded tax IDs, irregular groups in account numbers and the device `other` had become valid, which changed the derived ID. The ID without them was not looked up.

**Fix.** The rules of earlier releases reject those spellings again. A row has a list of reports that they may have saved, under its content and its spellings, and is handled like one with a Java-form address: it is rejected
with advice if one of them exists, unless that is another row of the file. `other` needs `--device-pattern` again.

**Cost.** At least one lookup for each such row without `report_id`, and one more pass over its file. Not measured.

**Tests.** `a_row_that_release_0_6_saved_without_a_cell_counts_once_and_stays_retracted`, `a_device_that_may_be_a_model_or_a_list_needs_a_pattern`.
