# The hold refused a correct level, and let a fallback level replace a first answer

**Found by** the independent tester of the store's leads, a model.

**Symptom.** With one shared database, a case went from 2 to 4, the leader stopped, and the return to 2 was refused for ten minutes.
With polling instances, one that had not polled lowered another's first answer from 4 to 1 within seconds.

**Cause.** The node guessed that every other instance lacks a changed level's case, and that all have a first answer's.

**Fix.** It asks. Each new level is also requested from the other instances, and one that gives it too is exempt from its hold. With that, a new report's first answer can be held against lower levels.
No level waits for these calls, and their answers change none.

**Rejected.** A setting or a reply field that says that the instances agree helps no existing service. A shorter hold breaks the documented ten minutes.
The first attempt compared a confirmation with the level from before its log entry, which usually has the new level too.

**Cost.** Every instance gets each new level's identifier once, and the log has that answer. An instance that is down or 4,000 identifiers behind at that moment stays under the hold.

**Tests.** `instance_that_has_not_polled_does_not_lower_a_first_answer` and `instance_that_has_given_the_new_level_too_may_restore_the_replaced_one`.
