# A burst froze the window for the rest of an overload

**Found by** the independent tester of overloads, a model, in 3 of 3 runs.

**Symptom.** A burst of 0.4 s precedes a mild overload. The gateway then refuses next to nothing and gives next to no verdict until the load ends, and other members lose a quarter of their queries.

**Cause.** After a burst, a window holds at least 1.5 times the rate that was served before, so that the burst's queue refuses no usual query. That floor never ended.

**Fix.** The window forgets the burst once the load has exceeded 1 for 0.6 s at the lower rate. The burst's queries have expired by then.

**Test.** `a_burst_does_not_end_the_limit_on_a_lasting_overload`, which served nothing without the fix.

**Cost.** Such an overload is limited 0.6 s later than one without a burst.

**On real processes,** the tester's script held in two runs, and a third was inconclusive. The gateways refused 50 to 83%, but gave only 270 to 2,100 verdicts/s; the tester's control without a burst gave 1,900 to 2,800. That gap is not explained.
