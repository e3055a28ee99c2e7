# Read errors that ended deleted votes, or damaged the log at a later restart

**Found by** the independent tester of random histories, a model. Release 0.6.0 has both.

| symptom | cause | fix |
|---|---|---|
| The segments of two of three restarting aggregators gave `EIO` for 12 s. Every answered ID then got 410, after 47 s without verdicts. One such node beside an empty disk sufficed too. | Blocks were skipped if all peers were reachable, which does not show that they hold the votes. | Without t voting peers, a node keeps trying for 5 minutes. |
| The unreadable segments were deleted. | A segment without a readable timestamp counted as expired. | A segment with skipped blocks expires only after a recovery. |
| One block was skipped, the node recovered, and the errors ended. At its next restart it was "restored or damaged", and the committee stayed down while a peer was. | The frames had reappeared, and the marker's digest lacked them. | The end of a recovery overwrites the skipped blocks with zeros. |

**Cost.** With a lasting bad sector and fewer than t voting peers, as after a reboot of all machines, the node waits 5 minutes instead of 6 s. Attesting t peers ends that wait.
Errors that outlast it count as a damaged disk, so at a majority of disks they still lose answers. The newest segment of a full disk is not overwritten.

**Why that stays.** A node cannot tell a lasting error from one that ends later, and it cannot vote on a log that it cannot read. Waiting longer keeps the answers only by refusing every query meanwhile:
for the retention period, until they would have expired anyway. Reading the blocks again after the recovery comes too late, since 410 is final. `known_issue_read_errors_at_most_nodes_drop_votes_after_5_minutes` is expected to fail.

**Tests.** `unreadable_blocks_are_skipped_only_if_peers_can_restore_them`, which had asserted the first bug, `unreadable_segment_fails_the_opening_unless_its_blocks_are_skipped` and
`skipped_blocks_are_overwritten_only_at_the_end_of_a_recovery`.
