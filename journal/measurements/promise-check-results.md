# Results of the promise check up to commit 795801e

On commit 795801e, a [part of the scenarios](promise-check-of-amendments.md) gave no violation in 28,158 sums. On commit 74c1a66, all 33 scenarios ran on eight clusters at once, on a busy machine. Among 35,013 final query IDs there was **no violation of P2 to P7**. The check failed on P1, with 1,216 late
or missing responses, and on consistency, with 8 verdicts. The figures below are older.

Commit e491180, with 6 members of 5 nodes, 5 aggregators and round trips of 10 to 40 ms. The scenarios were divided among six
such clusters, and four with mixed releases. Most ran at once, on a shared 32-core machine at load averages of 4 to 59. Each got 50 query
cases and 15 report cases a second.

| | this release, all 32 scenarios | half of the nodes on 0.3.0, 27 scenarios |
|---|---|---|
| query requests | 96,566 | 87,524 |
| sums checked | 233,301 | 234,957 |
| acknowledged reports | 157,039 | 156,471 |
| **violations of P2 to P7** | **0** | **0** |
| P1: late refusals | 1, at 204 ms | 3, up to 208 ms |
| P1: no answer within 200 ms after the node resumed from a pause of 8 s | 0 | 120, up to 259 ms |
| P1: 503 more than 5 s after the node's start | 0 | 95 |
| late only while the client itself stalled, so not counted | 27 | 29 |
| incomplete verdicts where all should be complete | 7 of 5,904 | 8 of 10,803 |

**The check fails on P1 and on consistency.** No verdict was wrong, and every incomplete one had `complete: false`. Of the 15,
11 came while aggregators lost their links to members, and 4 during rolling upgrades. With mixed releases, every violation of P1 was at a node of 0.3.0.

These runs lacked `reboot_with_wrong_clocks`, which gave 310 wrong verdicts on that commit, and their checker excused more than [today's](../../docs/promise-check.md#what-it-checks).

| further runs | query requests | P2 to P7 | late responses |
|---|---|---|---|
| 400 query cases a second: takeovers, kills, bad disks, a rolling upgrade, a committee of 3 | 256,354 | 0 | 1, at 203 ms |
| 500 a second, with all 35 nodes on two cores: takeovers, pauses, stopped members | 92,408 | 0 | 3,573, up to 1.5 s |

Power loss was last run on commit 6e65601. On five separate machines, each with one aggregator and one node of every member, two clients ran for 175 s through six power losses. Three
took all five machines, and two were followed by one old and one empty disk. There was **no violation** in 32,295 final query IDs, 5,988
acknowledged reports and 2,203 retractions, or in the scan of the disks.

[The journal](promise-check.md) has every run and miss.
