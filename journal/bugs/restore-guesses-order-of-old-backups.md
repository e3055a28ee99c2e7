# A restore guessed the order of revisions of release 0.6.0

**Found** by the independent tester of restores, a model, and left open by [an earlier fix](amendment-without-provenance-overwrites-reused-id.md).

**How it showed.** With exit status 0, a backup from before a loss overwrote a report that had reused its ID. A higher revision that had only changed the level undid an amendment, or hid it.
A followed directory dropped a report that had reused the ID of one whose first revision no file had.

**Cause.** That release recorded neither a report's origin nor its losses, and did not mark changes of the level. The restore took the higher revision for the later content.

**Fix.** For a line without provenance and a saved report with other content, the member keeps its report and names the conflict. Only a lower revision is a duplicate instead, if the saved one has a provenance.
The choice among files names an unknown first revision that it leaves out.

An amendment by this release could have no provenance either, if release 0.6.0 had changed the report's level. It now names its own write as that of its content, so that its backups and write copies are not taken for old ones.

| rejected option | objection |
|---|---|
| a first revision yields to an amendment that has all its identifiers | A [source file](rebuild-from-source-file-gives-false-conflict.md) can have the later state, with an identifier removed or a later expiry. |
| equal confirmation times, or a common identifier, show one report | They do not order two amendments of it. |
| a later file's amendment that does not extend the earlier line is a conflict | The later file has the member's last state, so the restore overwrites nothing. Every such amendment in a directory would give exit status 1. |
| a lower revision is always a conflict | Every restore of an own, older backup into the upgraded store would fail. |

**Cost.** Conflicts where the guess was right: a backup of 0.6.0 that is restored onto old disks, or beside another such backup, names each report that was amended in between.
One backup, with its base or as a directory, restores into empty directories as before.

**Why the rest has no fix.** Let one backup have revision 2 with the identifiers A and B, and another revision 3 with A. Either revision 3 removed B, or a loss undid it and revision 2 then added B.
The files are equal in both cases and the right results differ, so the restore can only name the report. Likewise, a member with revision 4 and a checksum cannot tell whether a restored revision 3 preceded it, or was lost before a change of the level.
That case stays silent, and changes nothing at the member.

**Tests.** `amendment_of_release_0_6_0_replaces_no_other_content`, `later_amendment_of_a_revision_of_release_0_6_0_replaces_it` and `files_of_release_0_6_0_name_a_later_report_whose_id_an_amended_one_has`.
The expected failures are `known_issue_amendment_of_release_0_6_0_conflicts_with_an_older_one` and `known_issue_level_change_of_release_0_6_0_hides_a_lost_second_amendment`.
