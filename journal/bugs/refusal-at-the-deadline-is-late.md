# Refusals arrived after 200 ms at a light load

**Found by** the project's promise check, as refusals after 203 and 204 ms.

**Cause.** A submitted query was refused at 196 ms, so any small delay made its refusal late.

**Fix.** It is refused at 186 ms, unless a share has arrived in the 50 ms before its deadline. Without one it could hardly open any more. The cut-off does not move, so verdicts keep their members.

**What remains.** A query whose shares begin to arrive late, and then stop, is still refused at 196 ms.

**Test.** `a_submitted_query_whose_opening_has_not_begun_or_has_stopped_is_refused_with_a_margin` in the simulator.
