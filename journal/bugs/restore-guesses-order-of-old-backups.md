# A restore guessed the order of revisions of release 0.6.0

**Found** by the independent tester of restores, a model, and left open by [an earlier fix](amendment-without-provenance-overwrites-reused-id.md).

**How it showed.** With exit status 0, a backup from before a loss overwrote a report that had reused its ID. A higher revision that had only changed the level undid an amendment, or hid it.
A followed directory dropped a report that had reused the ID of one whose first revision no file had.

**Cause.** That release recorded neither a report's origin nor its losses, and did not mark changes of the level. The restore took the higher revision for the later content.

**Fix.** A current store that has accepted no loss since the upgrade has every write of its own history, so a line that it lacks shows a loss under that release.
There, for a line without provenance and a saved report with other content, the member keeps its report and names the conflict. Only a lower revision is a duplicate instead, if the saved one has a provenance.
The choice among files names an unknown first revision that it leaves out.

An amendment by this release could have no provenance either, if release 0.6.0 had changed the report's level. It now names its own write as that of its content, so that its backups and write copies are not taken for old ones.

**A first attempt** applied that rule at every store. An independent tester, a model, restored the last backup onto old disks: all 30 retracted reports still flagged, and only 10 IDs were printed.
One ordinary loss is far more likely than two, and the restore still started the new history, so the attempt was worse than the bug. On old disks and after an accepted loss, the higher revision wins again. `--json` lists every conflict.

| rejected option | objection |
|---|---|
| a first revision yields to an amendment that has all its identifiers | A [source file](rebuild-from-source-file-gives-false-conflict.md) can have the later state, with an identifier removed or a later expiry. |
| equal confirmation times, or a common identifier, show one report | They do not order two amendments of it. |
| a later file's amendment that does not extend the earlier line is a conflict | The later file has the member's last state, so the restore overwrites nothing. Every such amendment in a directory would give exit status 1. |
| a lower revision is always a conflict | Every restore of an own, older backup into the upgraded store would fail. |

**Cost.** Conflicts where the guess was right: at a store without a loss since the upgrade, such as a new member's, the second of two backups of 0.6.0 names each report that was amended in between.
One backup, with its base or as a directory, restores as before.

**Why the rest has no fix.** Let one backup have revision 2 with the identifiers A and B, and another revision 3 with A. Either revision 3 removed B, or a loss undid it and revision 2 then added B.
The files are equal in both cases and the right results differ, so the restore can only name the report or guess. After a further loss it guesses, for the reason above, and a reused ID can still be overwritten with exit status 0. Likewise, a member with revision 4 and a checksum cannot tell whether a restored revision 3 preceded it, or was lost before a change of the level.
That case stays silent, and changes nothing at the member.

**Tests.** `amendment_of_release_0_6_0_replaces_no_other_content_without_a_later_loss`, `backup_of_release_0_6_0_supersedes_old_disks_and_an_earlier_backup`, `later_amendment_of_a_revision_of_release_0_6_0_replaces_it` and `files_of_release_0_6_0_name_a_later_report_whose_id_an_amended_one_has`.
The expected failures are `known_issue_backups_of_release_0_6_0_from_around_a_loss_overwrite_after_another`, `known_issue_amendment_of_release_0_6_0_conflicts_with_an_older_one` and `known_issue_level_change_of_release_0_6_0_hides_a_lost_second_amendment`.
