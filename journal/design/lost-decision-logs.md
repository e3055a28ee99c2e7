# Binding query IDs to a decision log

## Problem

With most of a committee's disks empty or old, its acceptors can choose a second value for a query ID. Release 0.5.0 had two defences: a heuristic on empty disks, and member nodes that
named their last answer as [witnesses](../bugs/unnoticed-loss-of-values.md). Both raised the acceptors' watermark. Expected-failure tests showed what that left:

| kind | case |
|---|---|
| second answer | no witness connects; a loss spares the witnessed value; [the clocks are behind](../bugs/loss-dated-by-wall-clock.md) and the node with the answer is down |
| outage of a committee | a witness from clocks that were ahead; [a later clock error](../bugs/later-clock-error-raises-loss-watermark.md); one member that feigns a loss |

They have three causes. The evidence was a sample of values. It had to reach the acceptors before the retry did. And its effect was one watermark for everybody, which cannot fall.

## Options

| option | verdict |
|---|---|
| Each recovery without a verified majority starts a log with a random ID. Gateways then let earlier IDs only look up their answers. | The first proposal. Rejected on paper: a power cut or an upgrade refuses queries for 60 s, and a lookup on old disks can return a value that was never chosen. |
| The same, with a tight bound that each gateway syncs ahead of its queries | Rejected on paper: with a sibling down the bound is 60 s again, and undecided IDs get 410 inside the fault model. |
| The gateway looks up its last answer whenever an acceptor restarts. | No false alarms and no new state, but it is still a sample: `loss_that_spares_the_last_value_expires_the_earlier_ones` is its counterexample. |
| Compare the median of the disks' highest ballots with the gateway's. | Rejected on paper: two lost disks and two lagging nodes of five look like a loss, inside the fault model. |
| One log ID on which all voters converge | Rejected on paper: n recoveries run at once, and an abandoned ID that spreads late looks like a loss. |
| Each disk has a position. Unverified recoveries record the positions that they found, and each gateway compares them with those it has seen. | Chosen. It needs no agreement and no clock, and is exact for all that a gateway has seen. |

"Lost logs" in `docs/protocol.md` has the rules. The node that would return the second answer is the one that checks, so its evidence is never late.

## Wrong first versions

| version | counterexample | now |
|---|---|---|
| the position includes the disk's epoch | an old disk gets a new epoch from any peer's recovery | the epoch of its own last recovery |
| a vote counter that never resets | a full disk truncates its last segment, and the counter with it | votes since the watermark last rose, whose records are unexpired |
| positions only in statuses | an answer, a crash within 0.5 s, and disks from just before the answer | shares carry them, and the first vote after a pause is announced |
| any recorded restart counts | an attempt that reached one disk returns weeks later, and is behind every position | it counts once it is complete, but is compared at its first sighting |
| positions alone | empty disks serve for a while, and the originals return with higher positions | a history must contain the last settled restart |
| a watermark at the gateway | clocks that were a day ahead for 2 s stop the member for a day | ranges of the times that the clock has passed through |
| only the member's own evidence | the member loses its disks too, which witnesses had survived | aggregators relay what two members report |
| any rollback is a loss | the testers' drivers start a cluster, empty every data directory before its first query, and start it again; none became ready | only once the gateway has seen a query or a vote |
| date the loss by `now - run_age` | a process that has just started has no such monotonic time | subtract the age from the clock's reading |

## Lookups instead of expiry

In 0.6.0 an alarm cost 61 s and every earlier answer, and [ordinary faults raised it](../bugs/false-alarms-about-lost-logs.md). A design by the independent tester of the queries' leads, a model, proposed lookups,
a lead in the member's store, and an alarm at every restart. What was built differs in these ways. Each counterexample is on paper unless it names a test.

| proposal | counterexample or cost | now |
|---|---|---|
| A lookup opens a value with t votes of one ballot. | A gateway that does not yet know of the loss has a second value chosen, and refuses to open it. The lookup then opens it: `query_in_flight_is_refused_once_a_loss_is_relayed` leaves that state. | Only votes from before the restart's epoch count. |
| A lookup is a ballot. | It moves the votes above that epoch, so a second lookup fails. | Acceptors send shares of their vote under a ballot and a zero seed that derive from the lookup's seed. |
| New IDs are refused for a lead in the member's store. | A member on old disks has an old lead, where 0.6.0 was safe through the others' reports. The disaster schedules have such IDs. | The range stays 61 s. After a loss each node tells its siblings the highest ID that it can have used, from memory, and IDs above all of them are exempt. |
| Every restart is an alarm. | A decided ID with one vote left gets 410 inside the fault model. | Only after a crash of the gateway, without markers, and with a lookup that takes any value: `power_failure_with_a_lost_disk_keeps_an_answer_that_has_one_vote_left`. |
| Write the position before each response, unsynced. | A write can block on a stalled volume, and a power cut loses it anyway. | The rule above covers kills and power cuts. |
| Siblings exchange retired runs. | A replaced machine that restarts has a run that nobody has retired. | They also exchange the restart of their last loss. |
| A full history drops its oldest incomplete restarts down to 16. | The last settled restart can be incomplete in every history, if its node lost its disk. Seed 86 of the system schedules found that false loss. | Only a full history drops any, and a gateway allows for it. |

## Attacks

The independent reviewer of the design, a model, found no second answer, and confirmed the limits below. It found three outages that outlive their cause.

| attack | result |
|---|---|
| An aggregator once reports a huge position. Gateways save it, and never admit its replacement. | Fixed: a run under a later roster is always admitted. |
| A second process of a node starts by mistake and is stopped. Gateways have retired the first, which notices only at a query's prepare. | Fixed: a ping that names another run makes the acceptor check its epoch, and so recover again. Meanwhile gateways show it as not voting. |
| One aggregator forges a restart, which expires all earlier IDs. | Earlier answers now stay. The refusal is open, and in the threat model. A true restart from attested sources can be in only one running acceptor's history, so a majority cannot be required. That aggregator can already stop its committee. |

A second reviewer, a model, named the forged loss too, and two windows of the second limit. A node without evidence can answer in the round trip before the first reports reach it, although the
check at the opening usually wins that race. And nodes that crash with the aggregators forget their last 2 s of positions.

## Limits

Each names two histories with the same inputs, which need different answers. That holds for the present design, and one row has a fix at a cost, which the list below names.

| limit | the other history |
|---|---|
| Replaced machines still run as a majority, and a gateway reaches only them, and no sibling that has heard their replacements. | A partition from the minority and from the siblings, in which it must answer. Asking siblings first would stop a member with two nodes down. |
| The member has lost its records, the aggregators' disks have no vote and no marker, or the ID was over 1 s ahead of the restart, and no two running members remember a lost vote. | A founding, or a power cut after which that ID is new. Both must serve. |
| Every machine returns to one earlier state, and all clocks return to that time. | A power cut at that time, after which the ID is new. |
| All member nodes crash within 2 s of an answer, and the disks return to a state in which a minority holds another, unchosen value for that ID. | That value was chosen, and one of its voters has lost its disk in the power cut. The fault model requires its answer. |
| The only node that has seen the lost votes is down, and its siblings do not know the ID's range: they never heard of its lead, or their clocks are behind or step back. | That node was idle. |
| After a loss, a node refuses IDs until the latest time at which it has started, and during every period that wrong clocks have shown. | Those clocks were right, and the present ones are behind. |

The independent tester of the answers, a model, reviewed these arguments, and found two second answers that fitted no row. [Both are fixed](../bugs/crash-forgets-last-answer.md#what-the-first-fix-left). These remain:

- Lost records with *old* disks, and a sibling that was down for long, were [fixed later](../bugs/silent-sibling-answers-again.md) for IDs within the lead that the node knows.
- A return of every machine to one snapshot, with right clocks, fitted no row either, and [is fixed](../bugs/snapshot-of-everything-answers-again.md).
- The unchosen value is rejected for its cost, and not impossible. A sync of the answer's position before each response, at the gateway or in a sibling's memory, separates the two histories.
- An unknown lead could be taken as 60 s. A member with one node down then refuses for a minute after each reboot of the aggregators.

## Attempts at the last two limits

Both fixes were built as prototypes. Each ends its second answer in the simulator, and was rejected for its cost.

**An unknown lead as 60 s.** `known_issue_a_sibling_reopens_an_id_within_the_unknown_lead_of_a_node_that_is_down` shows the bug. It needs a client whose clock is ahead, a sibling that has not heard of that,
and a rollback of most disks that no running node notices. One prototype assumes 60 s for every sibling, and the other only while one is disconnected.
The table has the seconds from the last start until every running node of a member of three had answered a new ID, on real processes, in one run each.

| fault | today | for a disconnected sibling | for every sibling |
|---|---|---|---|
| one member node is down, and the aggregators reboot in turn | 0.0 | 0.0 | 0.1 |
| all aggregators reboot | 1.0 | 1.8 | 1.2 |
| they and the member's nodes reboot | 2.4 | 2.2 | **61.5** |
| one member node is down, and all aggregators reboot | 2.4 | **61.8** | **61.5** |

The last two rows are inside the fault model, and the bug is not. The prototypes also fail two and five of the simulator's regular traces of lost values.
Left to try: a node uses a higher lead only once every sibling has saved it. That needs an acknowledgement, and refuses IDs that are over 0.5 s ahead while a sibling is down.

**A sync before each response.** `known_issue_a_lookup_opens_an_unchosen_value_after_a_crash_right_after_the_answer` shows the bug. The prototype saves the record in each step of the simulator that ends a query.
That save takes no time there, so the sync was measured alone: two runs of 12 s for each form, on the virtual disk of a machine that was busy with builds and tests.

| write, in ms | median | 99th percentile | 99.9th percentile | maximum |
|---|---|---|---|---|
| 4 KiB in place, and `fdatasync` | 0.3 and 1.8 | 6 and 10 | 63 and 98 | 185 and 254 |
| 2 KiB in a new file, a rename and two `fsync` calls, as the record is saved | 0.9 and 6.1 | 18 and 18 | 30 and 32 | 38 and 41 |

Every query would wait for one such sync after the acceptors' own, and under load for the end of the previous one too. The slowest exceed the deadline of 200 ms, and a stalled or full volume at the gateway would stop its answers.
No load was run with that delay. Left to try: a copy of the position in a sibling's memory, which adds a round trip, and does not cover a crash of all nodes.

## Checks

400 disaster schedules gave no second answer and no lasting refusal, and 2,000 schedules inside the fault model gave no false loss. Of 15 mutations, tests detected 14 at once. The one that drops the merge
of histories needed `member_that_was_down_finds_a_loss_that_precedes_a_rolling_replacement`.

## Cost

A share grows by about 14 bytes, and a status by 25. A member node with traffic syncs one small file every 2 s, where it was every 10 s.
Over 48 seeds of the simulator's noisy load with short pauses, 705 queries were lost before and 715 after.
