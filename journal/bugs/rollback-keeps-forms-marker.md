# A device that was saved during a rollback to 0.4.0 never got its other forms

**Found by** an independent tester, a model, who read the code.

**How it showed.** A member was upgraded, rolled back to 0.4.0, saved a UDID, and was upgraded again. Complete verdicts on the UDID's other forms stayed `clear`.

**Cause.** The marker that ends the scan for missing forms survived the rollback. Only the leader scanned, so one stale marker sufficed.

**Fix.** The marker is in `incoming-release-1/`. Earlier releases delete every `incoming-*` directory when they start, so a rollback removes it.
A node that was down throughout a rollback still keeps its marker. So a follower without one reads the reports too, and asks the leader for a scan while one lacks a form.
Letting followers add the forms was rejected: concurrent scans would spend the import budget up to five times.

**Cost.** Each node reads all reports once after an upgrade, instead of when it first leads. Protocol 4 has one more request.

**Test.** `a_device_that_is_saved_during_a_rollback_gets_its_other_forms`.
