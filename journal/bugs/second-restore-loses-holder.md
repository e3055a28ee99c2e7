# A holder with versions of a lost epoch refused its owner for 10 minutes or more

**Found by** the independent tester of covers, a model.

**Symptom.** All nodes returned to one snapshot twice, while one key holder kept its tables. The owner then lacked that holder, and its advice was `not_covered`.

**Cause.** A refusal did not say which session the holder had. So the owner raised its epoch by one, and [waited 10 minutes](lone-holder-refuses-restored-owner.md) before the next step.

**Fix.** A refusal carries the holder's epoch, and the owner moves past it. A holder may cheat, so one refusal skips at most 1,024 epochs.
The 10 minutes apply to each holder, so that a second holder with a higher epoch need not wait.

**Cost.** One byte in each receipt of `nilhaven-standby/5`. Each cheating holder, instead of all together, can cause one new session in 10 minutes.

**Test.** `restored_owner_regains_holders_that_have_versions_of_lost_epochs`.
