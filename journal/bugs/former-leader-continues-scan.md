# Former leaders continued the upgrade's scan

**Found by** an independent tester of the fixes, a model.

**How it showed.** With `import_per_s` 0 and three changes of leader during the scan, 14 and 29 of 200 queries got 429 at 70% of `oprf_per_s`.

**Cause.** A node checked its role only before `convert_reports`, whose reads and writes also work on a follower.
Each former leader took another quarter of the quota, for the same reports.

**Fix.** A node that stops leading ends its evaluations, saves the finished reports, and returns an error, so the scan does not count as complete.
It then waits for the new leader's scan, like any follower.

**Cost.** A change of leader discards the evaluations of up to 256 unfinished reports.

**Test.** `former_leader_ends_its_form_scan_without_recording_completion`.
