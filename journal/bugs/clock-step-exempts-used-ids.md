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

**So was the second.** An independent reviewer, a model, saw by reading that only a former reading inside the suspect range raised the report. A trace confirmed it: a step back of 86 s, 70 s after the loss, gave a second answer.
Now any step back raises a report that still waits for another node's, at most to the end of its range.
The reviewer proposed to count later ranges at every reading. By my reading, one past excursion of the clocks into the future would then cancel the exemption for every loss until that date, so they count only at the step.

**Cost.** If a loss comes within 61 s of a step back, new IDs are refused until the clock has passed its former reading plus 61 s. After a later step, they are refused at most to the end of the suspect range.

**What remains.** If every node of the member starts after the step, without a current record, none is a witness. A witness also comes too late if it hears the other node's report before it reads the lower clock. By my reading the ID can then still get a second answer, like the other [limits](../design/lost-decision-logs.md#limits) of lost logs; neither case was run.
Nor was a clock that goes back in many steps of at most 1 s each, which a witness takes for drift.

**Tests.** `node_that_loses_its_record_while_the_clocks_step_back_exempts_no_id_that_it_had_used`, `node_that_returns_empty_after_a_loss_and_a_later_step_back_exempts_no_id_that_it_had_used`,
`node_that_returns_empty_after_a_step_back_from_beyond_the_suspect_range_exempts_no_used_id`.
