# A backup between the steps of a decision restores a part of it

**Found** by the independent tester of the core, a model, by reading. A decision on over 1,000 reports takes several steps. A backup between two has the decision and its first reports,
and the restore marks it as finished. The other reports flag, the dispute lists them as later ones, and repeating the decision is a duplicate. The decision was not acknowledged when the backup read it.

**Cause.** `merge_dispute_part` drops `resume_after`.

**Why it stays.** Keeping that field was examined and not built. The leader would resume at once, before the restore has sent the reports, and so miss them too.
If it resumed later, it would suspend or erase reports that were saved after the loss, which nobody has reviewed. A fix needs the remaining report IDs in the backup, which is a change of its format.

**Test.** `known_issue_backup_between_the_steps_of_a_decision_restores_a_part_of_it`.
