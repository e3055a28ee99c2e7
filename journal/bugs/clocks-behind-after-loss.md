# Clocks that were behind after a loss reopened an ID

**Found by** the independent tester of the queries' leads, a model.

**Symptom.** The aggregators started on empty disks, and all member nodes on copies from 80 s before a verdict. All clocks continued from the time of the copies. The retry got another verdict.

**Cause.** The nodes found the loss, and dated it by the wall clocks, so the ID seemed to be later.

**No automatic fix exists.** Every machine has the same disk and clock as after a loss at the time of the copies, in which that ID is new. Only an input from outside can tell the two apart.

**Fix.** A node that finds a loss after a reboot, before it has heard a quorum, leaves it undated and refuses that committee's queries. It continues once a sibling or two members report the loss,
which they do only with a clock that has run through it or has been confirmed, or at `nilhaven confirm-time`. Serving only IDs that are close to the clock was rejected on paper: the clock reaches the ID by itself.

**Cost.** If most of a committee's disks are lost while nearly all member machines reboot, two members' operators must confirm the time. A reboot of all machines for over 30 s needs that anyway.

**Test.** `loss_after_a_reboot_of_every_member_waits_for_a_confirmation_of_the_clocks`.

**What stays.** If the aggregators return to copies of the same time, no node finds a loss. That state is exactly that of a power cut, which must serve:
`known_issue_a_rollback_of_every_machine_and_every_clock_reopens_ids`.
