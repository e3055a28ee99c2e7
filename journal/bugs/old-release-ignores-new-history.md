# Release 0.4.0 does not learn of a new history through another committee

**Found by** an independent tester of the fixes, a model.

**How it showed.** A member's old node ran 0.4.0, and reached only committee 1. After another node had started a new history, 23 of 77 complete verdicts lacked its acknowledged reports.
An upgraded old node did the same while committee 1 ran 0.4.0. With every node upgraded, none of 58 was wrong.

**Cause.** The [announcement of a new history](abandoned-group-answers-live.md) needs both ends. Release 0.4.0 neither sends nor reads it.

**Not fixed.** A committee of 0.4.0 cannot be changed. An upgraded one could refuse every node of 0.4.0 whose member has ever been restored, which would omit healthy members during an upgrade.
That was not attempted. Stop the old nodes before a restore.

**Test.** `old_release_ignores_new_history` in `tests/known_issues` is expected to fail.
