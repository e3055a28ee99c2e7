# Used blinds stayed in memory

**Found by** a reading of the code, by a model, in 0.4.0.

**Cause.** The pool removed blinds with `pop`, which leaves them in the vector's spare capacity, and a refill could move the vector. Two temporary lists
of blinding terms were freed as they were.

**Fix.** The pool zeroizes a blind as it hands it out, and a refill replaces the whole buffer. Both lists are zeroized.

**Limit.** Values in registers, on the stack and inside the curve arithmetic are still not zeroized. Of two concurrent refills, one's spare blinds are discarded.

**The generator.** A member node seeded its generator once, so that key gave every blind since the start, as a [review](../measurements/review-of-open-bugs-in-0.7.0.md) stressed.
The server now overwrites it each second with a seed from the operating system. `rand::rng()` would not do, because it keeps its own key for 64 KiB of output. The simulator never reseeds, so its runs are unchanged.
It costs one system call and one acquisition of the node's lock each second.
In three readings of an idle node's memory, 1.2 s apart, one generator had a new key each time, and before the fix none had. No automated test covers that the node starts the reseeding.

**Not built.** The live generator still gives the last second's blinds. Copies of a former seed, or of a job's own generator, can stay on a stack or in freed memory, and each gives at most one second's blinds.
The same memory has recent queries' identifiers, which are what a blind hides, so clearing the stack would gain little.

**Tests.** `pool_keeps_no_copy_of_a_used_blind_and_gives_none_out_twice`, `each_interval_has_a_new_seed`, and `known_issue_memory_gives_dropped_blinds` for the limit.
Its first version searched only the stack, and found nothing in a build without incremental compilation.
