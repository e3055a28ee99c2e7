# When cores count as scarce

With 125 processes on 32 cores, intervals that grew with the run-queue wait alone grew too late: a member's mean wait is 56 us at 20,000 queries/s, and
only 98 us at 35,000/s, where verdicts already fail. They now also grow with the share of the node's cores that other processes use.
One run each gave 0.9998 at 45,000/s, where the wait alone had given 0.74 to 0.95 at 42,000/s.
