# A routing test required 99% of the verdicts in real time

**Found by** CI, which failed with 196 of 198 verdicts, and with 218 of 222 at a load average of 300.

**Cause.** `near_coordinator_misses_deadline.py` delayed every link in a Python proxy, on cores shared with all other suites. Two stalls of about 120 ms in 20 s failed it.

**Wrong guess.** CI lost one query in each sample of 10 s, which suggested a periodic trial at the near coordinator, or an expiring baseline. Neither happens:

| run | result |
|---|---|
| simulator, the same topology, 8 seeds of 60 s | Of 4,790 queries, none that started over 1.3 s after the fault was lost or went to the near coordinator. |
| the script, twice, with 6 samples of 10 s | All 1,397 queries got a verdict. A sample had 113 to 121, against 95 and 103 in CI, so CI's queries were a fifth slower. |

**Fix.** The simulator's `a_near_coordinator_that_reaches_more_members_is_avoided_if_its_peers_are_too_far` replaces the script. It has the same nodes, k, round trips and query rate.
It allows no loss instead of 1%, from 2 s after the fault instead of 18 s, and runs for 40 s on two seeds. Without [the second fix](near-coordinator-misses-deadline.md), it loses 126 of 411 queries.

**Cost.** No test in CI has this topology with real sockets. The product is unchanged.
