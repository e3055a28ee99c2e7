# A store at ten times the sizes that stalled it

**Question.** Do the bounds on the state machine's work hold with 20 million reports under a raised maximum age, and with one identifier in 11 million reports? Why did an import's commit not end, and what does an upgrade cost?

A release build of d14015a4 ran on 24 shared cores at load averages of 200 to 400, so every process had a fraction of the CPU time that it needed. The durations say nothing of speed. A client saved two reports a second throughout. One run each.

## 20 million reports, at a member of one node

| phase | s | saves | failed | slowest, s |
|---|---|---|---|---|
| four imports of 5 million | 1,527 | 3,016 | 8 | 3.8 |
| the sweep from 730 to 1,825 days | 1,063 | 2,118 | 0 | 2.4 |
| four expiries a second afterwards, which failed most saves at 2 million | 49 | 98 | 0 | 1.0 |
| a compaction | 263 | 525 | 0 | 1.4 |
| the start of a sweep to 200 days, which expires a third of the reports | 350 | about 700 | 68 | over 5 |

## One identifier in 11 million reports that expire within 3 days, at a member of two nodes

Every other save was on that identifier.

| phase | s | saves | failed | slowest, s |
|---|---|---|---|---|
| four imports of 2.75 million | 1,308 | 2,586 | 54 | 7.1 |
| idle, and five retractions | 20 | 37 | 0 | 1.1 |
| a compaction | 428 | 853 | 0 | 1.3 |
| a node on an empty disk becomes ready, which failed at 1.15 million | 193 | | | |

A group of two acknowledges nothing during a replacement, so that phase has no saves.

**The bounds hold.** Saves failed during imports, [behind the staged batches](../bugs/import-delays-saves.md), and [while shards were rebuilt](../bugs/shard-scan-stalls-writes.md). Both causes are fixed, but these runs were not repeated.

## An import's commit

A commit sends every shard again, however small the import. With 2 million identifiers and relays of 2 Mbit/s, two imports of 5,000 took 63 and 66 s, and the member was covered after each. So a commit ends on saturated relays, after the time
that the member's tables need there. That probably explains [the commit that had not ended](two-billion-reports.md#the-largest-member) after 4 minutes: its 700 MB shared the relays with 40 members' rotations at four times the idle speed.
Rebuilding fewer shards would not help, since an import's tokens are spread over all of them.

## An upgrade

A member of one node with 2 million reports, on eight reserved cores, once each.

| from | conversion | ready after | covered after |
|---|---|---|---|
| 0.6.0 | none | 4.1 s | 0.6 s |
| 0.5.0 | 16 s, on one core | 17.6 s | 19.8 s |

**Only a store of 0.5.0 or earlier migrates,** at 8 s for each million reports, and its member is omitted meanwhile. It stays open. Its holders' tables have an earlier format, so they cannot cover it. To answer during the conversion, every read would need
a second, plaintext implementation with other keys. Converting on several threads would shorten the time by a small factor, until the engine's merges bound it, and was not built.
`known_issue_plaintext_directory_opens_before_its_conversion` is expected to fail.
