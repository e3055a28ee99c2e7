# A loss between the handovers of an added committee gave a second answer

**Found by** the independent tester of the committees, a model, by reading, and shown by a developer, a model, in the simulator. The independent tester of the release, a model, [confirmed the bug and the fix](../measurements/independent-check-of-0.7.0.md#faults) on real processes.

**Symptom.** One acceptor of an added committee ends its handover and votes, while the others cannot reach the older committee. Then that acceptor and the older committee lose their disks. A moved query ID got a second verdict with other sums.

**Cause.** A gateway [inherited the older committee's suspect IDs](added-committee-answers-again.md) only when it first heard the added one. The later handovers copied from the emptied disks.
The added committee's history showed one bad disk of three, which counts as no loss, although that disk had the only copy.

**Fix.** Every new run of an added committee waits for the older ones' findings, until the gateway has admitted runs of a majority. A loss of all their copies then shows in the added committee's own history.

**Cost.** If the older committee loses its values in that interval, the moved IDs get 410 and the added committee refuses new ones for about a minute, even if its first acceptor still has the values.

**Tests.** `loss_between_two_handovers_reopens_no_id`, which failed without the fix, and `later_handovers_keep_the_answer_if_only_the_first_acceptor_loses_it`.
