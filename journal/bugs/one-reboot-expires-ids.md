# One aggregator's reboot counted as a power cut

**Found by** the independent tester of random histories, a model. Release 0.6.0 does not have it.

**Symptom.** One aggregator of three is down. A member's node is killed, returns and serves. A second aggregator stops, and the first returns after a reboot and is attested.
That member's unanswered IDs from before the node's restart then get 410. Answered IDs are not affected.

The fix for siblings then widened it, as the independent tester of the last history check, a model, showed: a node that is stopped cleanly, or restarted, was enough, and IDs from after its return got 410 too.

**Cause.** After [a crash](crash-forgets-last-answer.md), or the end of a sibling's link, the saved position of each aggregator counts as outdated until the node hears that run again, which it never does of one that is down.

**Fix.** An aggregator that a node has not heard for 3 s is *idle*. The record says so, and the node counts its shares again only after it has saved a record that does not. A crash therefore cannot outdate that position.
Siblings announce their idle positions, and a node takes them over when that sibling's link ends.

**A wrong first version** took the end of a link for the start of idleness. An aggregator that loses power ends no link in the simulator, and the test still failed.

**Cost.** An aggregator that returns after over 3 s counts at each member node one sync and one round trip later. While that node's volume stalls, it does not count.

**What remains.** Unanswered IDs still get 410 if the member node is down *during* the attested recovery, or restarts within 3 s of the aggregator's failure. For the former, these two histories give its siblings the same inputs:

1. The node is down, and the attested disk is intact.
2. The first aggregator came back on the other side of a partition, with that node and the second aggregator. The node got an answer from those two. The first aggregator then returned on its earlier disk, which its operator attested by mistake.

Release 0.6.0 answers in both, and so answers twice in the second. Trusting an attestation would end the 410 at that price. The client can send the query under a new ID, so the refusal was kept.

The same holds after a clean shutdown and reboot of most aggregators and all of a member's nodes. A [snapshot of the stopped machines](snapshot-of-everything-answers-again.md), which is restored after they have run again,
gives the same disks and clocks. `known_issue_a_clean_shutdown_and_reboot_of_every_machine_expires_unused_ids` and `record_from_a_snapshot_makes_the_ids_until_the_restart_suspect` have one input, and need opposite results.
These ways to separate the histories fail on paper:

| evidence | counterexample |
|---|---|
| a record of the clean shutdown, on either side | The snapshot has it too. |
| only IDs from after the shutdown are suspect | The hidden run can answer an earlier ID for the first time. |
| an aggregator that stayed up | The others can have been attested and have served while it was cut off. |
| members that stayed up, and saw no other run | Fewer than k others exclude a hidden verdict, but not a final refusal, which a later verdict would contradict. |
| a counter outside the disk, as in a TPM | It would work, but needs hardware that nodes do not require, and that a virtual machine's snapshot does not include. |

**A related false alarm.** A developer of the gateways, a model, saw a returning node make its siblings refuse new IDs for 1 s, in 1 of 10 phases of a simulator trace. By reading, a restart that only the last
aggregator's history had was dated by the time of its sighting. It is now dated by its age. The original trace then passed in 10 of 10 phases, although other changes had redrawn them.

**Tests.** `one_attested_reboot_expires_no_id_of_member_nodes_that_restarted_meanwhile`, `idle_aggregator_counts_again_only_once_a_record_without_that_mark_is_saved`,
`restart_that_a_node_sights_late_makes_no_later_id_suspect`. What remains is `known_issue_one_attested_reboot_expires_the_ids_of_a_member_node_that_is_down`, which is expected to fail.
