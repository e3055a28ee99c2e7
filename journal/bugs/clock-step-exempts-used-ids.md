# A step back of the clocks exempted IDs that a member had used

**Found by** the simulator's disaster schedules with [home committees](../design/home-committees.md): 3 of 600. Release 0.7.0 has the same code, and one committee suffices.
The earlier 400 schedules had missed it.

**Symptom.** A node opens an ID that is 59 s ahead. Then most of the committee's disks and that node's are lost, and the aggregators' clocks step back by 5 s. The sibling survives, and finds the loss.
A retry still gets a second answer.

**Cause.** After a loss, the IDs above all that the member's nodes have used are exempt from suspicion. A node without its record bounds its earlier IDs by its first reading of the clock plus 61 s.
That reading came after the step, so the bound was 5 s too low. The sibling had seen the higher readings, but reported only its own IDs.

**Wrong guess.** Homes, or the suspect IDs that an added committee inherits. Two of the three seeds failed with the hash too, and every node had the right suspect range.

**Fix.** A node that sees the clock step back counts all that the clock allowed before as used by an earlier process. The exemption needs every node's word, so one such witness suffices.

**The first fix was incomplete.** One of 400 fresh schedules still failed: the witness had reported its range before the step, and the other node returned after it. A node now raises its reported range for as long as another has not reported.

**Cost.** If a loss comes within 61 s of a step back, new IDs are refused until the clock has passed its former reading plus 61 s.

**What remains.** If every node of the member starts after the step, without a current record, none is a witness. A witness also comes too late if it hears the other node's report before it reads the lower clock. By my reading the ID can then still get a second answer, like the other [limits](../design/lost-decision-logs.md#limits) of lost logs; neither case was run.

**Tests.** `node_that_loses_its_record_while_the_clocks_step_back_exempts_no_id_that_it_had_used`, `node_that_returns_empty_after_a_loss_and_a_later_step_back_exempts_no_id_that_it_had_used`.
