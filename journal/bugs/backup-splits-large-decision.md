# A backup between the steps of a decision restores a part of it

**Found** by the independent tester of the core, a model, by reading. A decision on over 1,000 reports takes several steps. A backup between two has the decision and its first reports,
and the restore marked it as finished. The other reports flagged, the dispute listed them as later ones, and repeating the decision was a duplicate. The decision was not acknowledged when the backup read it.

**Cause.** `merge_dispute_part` drops `resume_after`.

**Fix.** The backup of an unfinished suspension lists the reports of its remaining steps as suspended. It reads a part again if a step was applied meanwhile, so that it includes no report that the decision has passed. No format changes.

Keeping `resume_after` was rejected. The leader would resume before the restore has sent the reports, and so miss them too, or later, and reach reports that were saved after the loss.

**What stays open.** The same rule for `retract` would make a restore erase a report that an amendment took out of the dispute before its step, so its remaining reports still flag until they are retracted one by one.
A write copy, and a followed directory that ends between two steps, may also have only the first ones.

**Tests.** `backup_between_the_steps_of_a_suspension_restores_all_of_it`. The expected failure is `known_issue_backup_between_the_steps_of_a_retraction_restores_a_part_of_it`.
