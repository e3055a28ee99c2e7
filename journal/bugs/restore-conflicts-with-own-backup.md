# After a rollback, a store conflicts with its own backup

**Found by** an independent tester of the fixes, a model.

**How it showed.** A member saved 22 UDIDs in one report, was upgraded, and was rolled back to 0.4.0. A `restore` of its own backup then reported a conflict, with exit status 1.
Nothing was lost. It passed with 21 UDIDs, and once the nodes were upgraded again. In one run, `import` also rejected such reports in that store's `export`.

**Cause.** Release 0.4.0 [exports the added forms](rollback-exports-added-forms.md) of a device, and compares them as content. `restore` drops them from a report with over 64 forms.

**Not fixed.** Release 0.4.0 accepts at most 64 identifiers, so no request equals the stored report. `restore` would have to read each conflicting report and compare it itself,
which was not attempted.

**Test.** `restore_conflicts_with_own_backup` in `tests/known_issues` is expected to fail.
