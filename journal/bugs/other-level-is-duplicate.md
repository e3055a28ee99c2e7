# After any amendment, a save with another level was a `duplicate`

**Found by** the independent tester of the store, a model.

**Symptom.** A report with level 1 got a second revision. A save of its ID with level 4 got 200, and verdicts kept level 1.

**Cause.** The original's level was not kept, so every level had to pass as its repetition.

**Fix.** The original's checksum includes the level, and is also stored when only the level changes. A save is a duplicate with the original content and level, or with the current ones.

**Cost.** One small row for each report whose level is changed. A report that an earlier release has amended still accepts any level, because its original one is unknown.

**Test.** `save_is_a_duplicate_only_with_the_original_or_the_current_level`.
