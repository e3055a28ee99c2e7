# Incomplete verdicts with hundreds of members

## Problem

With 400 members of one node each, at least a quarter of the verdicts omitted a member at any rate, and a batch split into up to 6.4 proposals.

## Causes

A temporary log line at each proposal gave the state of every missing member's cover. Simulator (`400-members`, scale 4, 2,000 queries/s, slots of 25 ms, one seed of 4 s):

| at the cut-off, a member had | fraction of queries |
|---|---|
| a cover that started after its own request was late, and had no words yet | 0.294 |
| no cover, since it was not late yet | 0.021 |
| a cover that went out with the batch, and a late holder | 0.019 |
| a cover confirmed only by the querier | 0.003 |

Real processes gave 0.49, 0.08, 0.09 and 0.002. So **new stalls** are the cause. Members stall for 2% of the time, which at this size is 18 new stalls a second. Each coordinator
learns of one only from its own late request, and in a rotation it sends a batch every five slots. Nearly every batch therefore needs two rounds: a round trip, the timeout, and then a cover.
That takes 65 ± 10 ms, and a query has about 85 ± 10. Every 7 ms more halves the incomplete verdicts.

**Splitting is an effect, not a cause.** A batch splits only where cut-offs pass while it waits. It gave 4.65 proposals at 0.48 complete, and 1.67 at 0.96. One proposal for each batch would have to
close all queries at the first cut-off, or lose some, so the format is unchanged.

## Options

Simulator, as above. The rows with stall reports ran for 5 s, with the decoding jobs. **One seed each**, which holds about 80 stalls, so differences under 0.02 are noise.

| variant | complete | kB per query |
|---|---|---|
| slots of 25 ms, margin at the quantile of 1 in 400 | 0.687 | 72 |
| margin at 1 in 40 | 0.841 | 83 |
| slots of 12 ms | 0.833 | 71 |
| both, and late submissions wait at most a slot | 0.945 | 83 |
| that, with 1 in 20 and a least margin of 4 ms | 0.963 | 100 |
| no slots, a batch every 16 ms, 1 in 40 (twice the frames; one coordinator took 72%) | 0.993 | 96 |
| slots of 14 ms, 1 in 40 | 0.931 | 82 |
| **and stall reports after twice the margin** | 0.956 | 85 |
| reports after 1.5 margins, or after one | 0.953, 0.954 | 88, 103 |

Real processes on 24 cores of a shared machine, for 4 s, **one run each** unless several are listed. The build had no link-time optimization and no stall reports. No run had a violation.

| 400 members, 2,000/s | verdicts | complete | CPU, µs |
|---|---|---|---|
| slots of 25 ms, 1 in 400 | .994 | .48 | 5,490 |
| 1 in 40 | .991 | .82 | 5,300 |
| slots of 14 ms | 1, .985 | .87, .83 | 5,500, 6,000 |
| slots of 12 ms, with decoding jobs and link threads | .994, 1 | .87, .84 | 6,320, 6,130 |
| that, without link threads | .987 | .81 | 6,460 |
| slots of 8 ms | 1 | .83 | 7,040 |
| slots of 12 ms, and a margin of 19 ms for the opening instead of at least 27 | .9998 | .96 | 6,200 |

| 200 members, 12,000/s, slots of 12 ms | verdicts | complete | CPU, µs |
|---|---|---|---|
| with decoding jobs and link threads (the first run's generator lagged by 149 ms) | .757, .997 | .72, .78 | 1,110, 1,200 |
| without link threads | .991 | .72 | 1,210 |
| without decoding jobs | .991 | .68 | 1,200 |

The hedge budget's burst of 1 MB paid for two covers of a batch with 690 tokens, by calculation. All real runs above had 5 to 10 MB, so that change has no measurement of its own.

With all changes, a release build and default settings, consecutive runs of 4 s on one cluster, with 400,000 identifiers:

| | verdicts | complete | CPU, µs |
|---|---|---|---|
| 400 members, 2,000/s | .9962, .9985, .9979 | .92, .89, .92 | 6,280, 6,420, 6,250 |
| 200 members, 12,000/s (the first run's generator lagged by 23 ms) | .812, .9928, .9959, .9970 | .79, .93, .96, .96 | 1,320, 1,250, 1,230, 1,270 |

On separate machines, with all changes, one run each gave .9715 verdicts and .62 complete at 2,000/s, where the code before them gave .32 verdicts, and .83 verdicts at 6,000/s.
The step threads were still saturated there, and took 20% of a core while idle. **The targets of 99.9% and 95% are not shown** for default settings.

## Decision

The quantile is 1 in 40 at any size, the burst grows with the members, and heartbeats report new stalls. Slots grow with the fourth root of the members ([rotation.md](rotation.md)),
and the opening's margin is now learned from every opening.

## Wrong guesses, and what is not built

- The first profiles blamed masks and cover decoding. That build had 64 codegen units without inlining between them, and got almost no verdicts at 2,000/s with the same code.
- Sending a batch to the farthest members first, and earlier hedges for far members only, would gain about 2 ms each by calculation. Neither was built.
- Idle publishing takes 10% of all CPU time with 400 members, and 14% of the aggregators'. It is on its own thread, so it was left.
- An aggregator's step thread is half busy in both workloads, with a flat profile: a third is the kernel. It still steps every 0.5 ms, and scans all members for each heartbeat.
- A peer's false stall reports can make a coordinator cover one member, plus one in 32, within its hedge budget. Those members are still asked.

## Feedback loops with 400 members

The guess was that the step thread's work for each batch was the limit. It takes 0.3 cores at 2,000/s on one machine, with a flat profile. A log line at each batch showed instead that **queues cause work, which keeps
them up**. After any pause, submissions miss their slots; each coordinator then sent three or four times as many batches, most with one query, and each cost every member a step. Batches started up to 370 covers.

The simulator's `noisy-400-members` (scale 4) reproduces the runs on separate machines, which gave .97 verdicts and .62 complete. Each row is **one seed of 8 to 12 s** unless marked, so completeness varies by .03, and
losses by a factor of two. The rows are cumulative. Their warm-up was 1 s, and about half of the last rows' losses precede the first slots.

| variant | verdicts | complete |
|---|---|---|
| extra batches limited from a median delay of 8 ms | .959 | .60 |
| a shared opening margin (on quiet machines: complete from .977 to .991) | .961 | .60 |
| requests spread over time, farthest member first, 16 µs apart | .958 | .73 |
| a phase for each member's pings, versions and inventories | .994 | .81 |
| the same without the spreading | .993 | .69 |
| extra batches limited from 12 ms (two seeds) | .983 | .79 |
| the same without any limit (two seeds) | .846 | .71 |
| slots of 20 ms instead of 14 (two seeds; one other) | .995; .987 | .80; .81 |
| **at most 25 late covers in a batch** | .9935 | .87 |
| not chosen: an opening margin of up to 42 ms instead of 32 | .9977 | .67 |

- **Margins.** Half of the queries come from gateways with under six a second, which kept most of the default margin of 28 ms for a minute. Their openings took 4 ms beyond the links. Gateways with enough samples now report their
  margin, and aggregators relay the median as the others' prior.
- **Spreading.** A burst of 400 frames took a slow machine 10 ms, which the response timeout learned: 27 ms, against 20 now. Gaps of 32 and 48 µs were no better.
- **Phases.** Publishing that starts at one moment stays in phase, and then filled the slowest interface once a second. Real clusters on one machine start over several seconds, and showed no such peak.
  Phases for all members made two publishing tests miss their timeouts, and small consortia need none. One of the two shows a harmless gap: a holder's sibling refuses the last version of a stopped owner
  if the owner's CA is retired in the second before that version is passed on. It then fetches that version from the sibling (`every_holder_node_gets_the_last_version_although_its_ca_is_retired_at_once`).
- **Closing.** An overdue query without k members in whole cohorts was closed again in every step, 50 times in one batch. It now waits 2 ms between attempts.

Tried and dropped:

| variant | result |
|---|---|
| a cover after half of the margin, where the cut-off is near | complete .82 against .77, for 19% more bytes and no more verdicts; no change on quiet machines |
| closing 8 ms before the cut-off if only confirmations of covers are missing | .986 and .83 against .983 and .79 (two seeds). That is within the noise, and more words would go unconfirmed |

## Higher rates, and 1,000 members

At 6,000/s the same simulated machines showed three more loops. **The owners of the slots changed at every plan**: a node with a queue lost its slots, and the two or three others then had the queue. **False suspicions** sent 33 statuses
a second to every member. And in an overload, admission lowered the rate until the slots ended. In a large consortium only distance now decides the owners, announcements are limited, and slots stay while links have queues.

| `noisy-400-members`, 3 s, one seed | verdicts at 6,000/s |
|---|---|
| before these changes, three nearly equal builds | .75, .16, .38 |
| stable owners and limited announcements (one a second) | .75 |
| gateways also aim earlier by the coordinator's delay (not chosen) | .83 |

**No gain in verdicts is shown at that rate**, which is beyond the two slowest simulated interfaces, but the plan no longer changed. With the chosen code and two seeds of 4 s, 2,000/s gave .9963 verdicts and .77 complete, and 4,000/s
.982 and .59. Aiming earlier gave .9958 and .953 there.

**The roofline is the interface.** The slowest simulated one carries 50,000 frames/s or 2.25 Gbit/s. A query of a small member takes about 14 frames and, with 400 members, 85 kB, over half of it for covers. At 12,000/s each aggregator
would need about 35,000 frames/s and 1.6 Gbit/s, or 140% of it. With 1,000 members, one batch's 1,900 frames alone take it 38 ms.

| 1,000 members, one seed | verdicts | complete |
|---|---|---|
| quiet machines, 2,000/s | 1 | .69 |
| the same with slots of 36 ms instead of 23 (not chosen) | 1 | .44 |
| noisy machines, slots of 36 ms, 500/s; 2,000/s | .79; .03 | .08; 0 |

So 1,000 members need the fan-out of a batch to be spread over several machines, which is not built.

## Real processes

`400-members.toml` at 2,000/s for 5 to 8 s, release builds, on 24 cores of a machine that builds were using. No run had a violation. **No run was undisturbed, so the target is not shown.**

| build | stolen cores | verdicts | complete | CPU, µs |
|---|---|---|---|---|
| before the feedback loops were fixed | 0, 0.8 | .896, .798 | .82, .76 | 6,170, 7,280 |
| after | 3.2, 1.6, 1.6 | .9998, .924, .954 | .78, .77, .79 | 7,030, 7,130, 6,830 |
| after, while builds took 14 of the 24 cores | 0 | .09, .01 | 0, .02 | |

In the last row, covers expired because publishing got no core, and a third of the submissions had no slot, probably after false suspicions. Takeovers send their batches without regard to the limit of extra ones.
