# Two console tests failed on a loaded machine

**Found by** CI, at a load average of 300. Both causes are races in the tests. The assertions are unchanged.

**`test_dropped_lines_are_not_joined`** saw no error after the drop. The first status poll inserts the coverage and the charts above the form, which moves it by 278 px, and a drag uses coordinates.
Delaying that poll until the mouse button was down gave the same symptom. Later polls can move the form too, so the test now gives it a fixed position. With that, the delayed poll is harmless.

**`test_member_sees_refusals_but_not_who_is_absent`** saw "queries refused" after a verdict. Load caused a refusal, and the repeated query got its verdict in the same 1 s traffic sample.
A sample has no order, so the console shows one in which at least half of the queries were refused as "queries refused". Pausing two aggregators for one query reproduced it.
Each attempt now waits for a new sample, and the same fault then ends in "ready".

**Cost.** Up to 2 s for each attempt. The console was [changed later](console-badge-outlasts-refusals.md).
