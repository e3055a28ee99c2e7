# Refusals after the recovery of a fault test

**Question.** One history of the independent tester of histories, a model, had 67 refusals after all faults had ended, mostly in its final burst of queries. It is no longer available.
Did a fault have a lasting effect, or was the machine short of CPU time? Its load average was 100 to 300, on 24 cores.

The tester's recorder ran again with that seed, 4 members of 5 nodes and debug builds, once for each row. Queries with a client's deadline of 1 or 10 ms are not counted as refusals.

| cores | faults | queries after the recovery | refusals |
|---|---|---|---|
| shared, load average about 130 | 100 s | 2,693 | 8 |
| shared, load average about 250 | none | 2,340 | 2 |
| 8 reserved | 25 s, without an added committee or two nodes down | 2,065 | 0 |

All were provisional: nine `quorum_unreachable` and one `overloaded`. They came in three groups, each sent within 0.1 s, and the queries after each group got verdicts. The recorder's own loop stalled for up to 0.5 s on the shared cores.

**Conclusion.** Such refusals occur without a fault, and did not occur with enough CPU time, so starved processes are the likely cause. The count of 67 was not reproduced.
