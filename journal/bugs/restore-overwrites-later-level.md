# A restore overwrites a level that was changed after the loss

**Found** by the independent tester of restores, a model. Revision 2 with level 4, written after a loss, became the lost revision 3 with level 1, and the restore counted it as saved.

**Cause.** `has_diverged` returned early for the same content, and that comparison ignores the levels of different revisions.

**Fix.** If revisions and histories are in opposite orders, another level is a conflict like any other content.

**Test.** `restore_keeps_a_level_that_was_changed_after_the_loss`.
