# The Java client stopped replacing dead connections

**Found** by the independent tester of the clients, a model, in 0.6.0. After a firewall had dropped the pooled connections for the ninth time, every query failed until the pool was used up.

**Cause.** JDK 17 cannot close an HTTP client, so the client skipped a reset while eight retired ones awaited garbage collection. Those are in the old generation, which a server may not collect for days.

**Fix.** No number of retired clients stops the resets. Every 16 of them lengthen the least interval by 5 s, so a rare fault is always repaired at once.

**Cost.** Threads have no fixed bound any more. If a node's connections break every few seconds and the JVM never collects, their number grows with the square root of the time: about 140 after an hour, and 740 after a day.
Counting only recent retirements was rejected, since it would refuse resets for minutes and still grow linearly.

**Test.** `connectionsAreReplacedHoweverManyClientsAwaitCollection`.
