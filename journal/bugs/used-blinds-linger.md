# Used blinds stayed in memory

**Found by** a reading of the code, by a model, in 0.4.0.

**Cause.** The pool removed blinds with `pop`, which leaves them in the vector's spare capacity, and a refill could move the vector. Two temporary lists
of blinding terms were freed as they were.

**Fix.** The pool zeroizes a blind as it hands it out, and a refill replaces the whole buffer. Both lists are zeroized.

**Limit.** Values in registers, on the stack and inside the curve arithmetic are still not zeroized. Of two concurrent refills, one's spare blinds are discarded.

**Not built.** Clearing the stack after each request would hide nothing from a reader of the node's memory. The node seeds its generator once, and that key gives every past blind.
The same memory has the queries' identifiers, which are what a blind hides.

**Tests.** `pool_keeps_no_copy_of_a_used_blind_and_gives_none_out_twice`, and `known_issue_memory_gives_dropped_blinds` for the limit.
Its first version searched only the stack, and found nothing in a build without incremental compilation.
