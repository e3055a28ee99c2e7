# A sibling passed on a clock error after its correction

**Found by** the simulator's system schedules, at seed 314, in a run of 800 seeds. It has not been shown on real processes.

**Symptom.** All clocks are 6 h ahead while most aggregators and a member's nodes restart. After the correction, that member refuses new queries, with an end that is 6 h away.

**Cause.** The end of the IDs that only the wall clocks have dated falls with a step back, and keeps its distance from the clock. A node that had already seen the correction took that end from a sibling's earlier message.
The distance was then 6 h, so the end never fell.

**Fix.** A sibling's check does not count while that end is further ahead than any query ID can be. The sibling lowers it and reports again. Otherwise the node suspects the IDs by itself, as with an absent sibling.

**Test.** `check_of_a_sibling_counts_only_once_it_has_followed_a_step_back_of_the_clocks`.

**Cost.** Earlier IDs wait for one more message. By reading, a step back by under a minute can still cause refusals for that long.
