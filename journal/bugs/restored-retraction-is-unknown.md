# After a restore, a report that a dispute had retracted was an unknown ID

**Found** by the model test, which a model wrote. After a restore onto empty disks, `DELETE` of a report that the decision `retract` had erased got 404 `report_not_found` instead of 200. The report stayed retracted.

**Cause.** A restore sends the disputes first. The decision then retracted an ID that the store did not have yet, which leaves the tombstone of an unknown ID, and the restored retraction could not replace that.

**Fix.** A decision always leaves the tombstone of an erased report. It costs nothing.

**Test.** `report_that_a_restored_decision_retracts_is_not_an_unknown_id`.
