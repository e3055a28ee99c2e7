# The upgrade from 0.6.0 made a member's replicas differ

**Found by** the independent tester of the operator's tools, a model.

**How it showed.** Nodes were upgraded at different log positions, because one was down or all were stopped under load. They then held different checksums of an amended report, so a later `restore` amended it at only some nodes,
and complete verdicts depended on the node. With a scoring service, they held different levels, and some stopped scoring.

**Cause.** Fixes had changed what existing operations do. An entry of 0.6.0 had its old effect where it was applied before the upgrade, and the new one elsewhere. Some fixes had added a variant for the old effect, but nothing
told the state machine which release had written any other entry.

**Fix.** Each command carries its leader's `RULES_VERSION`, which entries of earlier releases lack. I read the changes of the state machine since 0.6.0, apart from the disputes, which have their own legacy operations.

| effect that an old entry no longer has | what differed |
|---|---|
| a checksum with the level, also after a change of the level alone | conflicts in a restore |
| the service's level survives while all reports have their own | levels, and their activation |
| the levels of a report that expires by its age are kept | levels after a higher maximum age |
| a change during a switch of scorers copies the previous scorer's level | levels |
| a hold remembers its previous instance | which later answers are accepted |
| priorities in the scoring queue, and the count of deleted expiry entries | the order of calls, and where a scan ends |

Three changes still apply to old entries, because no result depends on them: the rows in which statistics and scheduled reports are stored, the row that makes a leader withdraw during a midnight's backlog,
and a repeated save's request for a compaction.

Sending every node the founder's state after an upgrade would need no legacy rules, but would take minutes for a large member, with one complete copy meanwhile.

**Tests.** `log_of_release_0_6_0_gives_the_state_that_this_release_has_stored` replays the log of a directory that 0.6.0 wrote. `own_level_keeps_the_service_level_and_a_checksum_only_under_the_current_rules` has the first two rows.
The other rows were found by reading, and have no test.

**Cost.** One byte for each log entry. Replicas that an unreleased build has already upgraded stay different.
