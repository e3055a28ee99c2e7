# Reports expire early if all clocks are ahead from a member's first start (open)

**Found by** a review of the manual's limits.

**Symptom.** Every node's clock is 10 minutes ahead from the start. A report that expires in 8 minutes never counts.

**Why no fix exists.** Each node gets exactly the inputs of a run with right clocks, 10 minutes later, in which the client saves a report that expired 2 minutes ago. That report must not count.
Monotonic clocks have no origin, and a request carries no time of its client. Only a source outside the consortium could tell the runs apart. [bug-guessed-time.md](bug-guessed-time.md) describes what happens once the clocks are corrected.

**Test.** `first_start_with_clocks_ahead` in `tests/known_issues`, which is expected to fail.
