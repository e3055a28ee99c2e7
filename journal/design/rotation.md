# One stream of batches, and aligned ticks

## The problem

Up to five coordinators each send a batch every 8 ms, and each batch costs every member a step and two packets. One stream needs 125 batches a second instead of up to 625.
A prototype with one wall clock saved a fifth of the CPU time, but cost 14 ms. The guess was that aligned ticks would win that time back. **They do not.**

The floor, by calculation: with round trips of 10 to 40 ms, an arbitrary coordinator is 5 ms farther than the nearest of five. The wait for a slot equals that for a
batch, and the margin for a punctual arrival adds 2 to 6 ms.

## The design

The lowest-numbered working aggregator plans the slots, and the others convert them to their own monotonic clocks. A gateway picks the slot that finishes soonest, which weights
coordinators by distance and delay without any weights. A busy one holds its queries until that slot's departure, less a quantile of hops 1 and 2 (at first the 90th percentile, now the 75th).
Late submissions share an extra batch, and a coordinator delays its slots by up to 4 ms so that one slot in eight needs one.

## The simulator

40 members, 17,000 queries/s at scale 16. **One seed**, or two where marked. Pairs are `quiet`, `noisy`. No row lost a query.

| variant | p50, ms | complete | frames | cores |
|---|---|---|---|---|
| before (two seeds) | 122, 123 | .999, .994 | 5.4, 5.1 | 3.3, 4.9 |
| **no slots; no draw, concentration or gateway frame interval** | 123, 121 | .998, .997 | 4.8, 4.9 | 3.1, 4.9 |
| slots of 8 ms, every gateway holds (two seeds) | 132, 142 | .981, .918 | 3.4, 3.9 | 2.6, 4.5 |
| only busy gateways hold | 132, 133 | .980, .979 | 3.5, 3.8 | 2.6, 4.3 |
| and owners within 4 ms of the median, not 16 | 129, 130 | .992, .987 | 3.5, 3.8 | 2.6, 4.1 |
| that, with shorter margins | 128, 129 | .994, .977 | 3.5, 4.0 | 2.5, 4.6 |
| owners within 4 ms, slots of 4 ms | 126, 128 | .998, .985 | 4.2, 4.5 | 2.9, 5.0 |

The code takes owners within 8 ms, so that the plan changes less often. That value was not swept.

At 45,000/s, slots of 11 ms gave .975 verdicts, slots of 6 ms .988, and none 1. The cause was not traced. Larger batches leave one interface in a burst; the simulator also
charges a curve job 16 times as much once it is too large for the step, which counts against groups. With slots always on, seven of the simulator's load and timing tests missed their limits.

## Real processes

`steady.toml` for 3 s on 20 cores, beside builds on the other 12. **One run each**, all of them disturbed, with the variant of the third row. Pairs are 12,000/s, 28,000/s.

| variant | CPU, µs | packets | p50, ms | verdicts | complete |
|---|---|---|---|---|---|
| before | 1,211, 576 | 16.4, 9.0 | 152, 149 | .921, .540 | .74, .39 |
| no slots | 1,149, 560 | 15.1, 8.4 | 147, 144 | .9997, .547 | .90, .60 |
| slots of 4 ms | 1,069, 565 | 13.7, 8.1 | 147, 156 | .988, .739 | .87, .60 |
| slots of 8 ms | 1,122, 539 | 12.8, 7.8 | 160, 160 | .992, .738 | .71, .52 |

## What the first patch got wrong

It also deleted the weighted draw, concentration and the gateways' frame interval. **That hurt:** the isolation of the busiest coordinator lost 277 queries, against a limit of 250.
All three remain, and apply while there are no slots. That test is noisy, though: with them, sets of eight seeds lost 250, 190 and 298.

Its threshold of 150,000 queries/s was never reached with 40 members. With 400 members at 2,000/s, slots gave .78 to .92 verdicts, against about 0 without them.

## Each change by itself

`steady.toml` for 2.5 or 3 s with 200,000 identifiers, on 24 virtual Xeon cores with IFMA, without link-time optimization. Builds ran on 8 other cores, and one executable varied by 10 to 20%
between minutes. Variants took turns on one cluster, except in the rows marked *. **Each figure is one run**, and none had a violation. Completeness varies by about .05 in so short a run.
Runs in which builds took the measured cores, so that nearly all queries were lost, are left out.

| queries/s | variant | CPU, µs | packets | p50, ms | verdicts | complete |
|---|---|---|---|---|---|---|
| 24,000 | neither | 580, 577, 617 | 10.5 to 11.0 | 143, 147, 140 | 1, .991, 1 | .96, .90, .91 |
| | ticks of 10 ms | 568 | 10.1 | 144 | 1 | .94 |
| | slots of 10 ms | 529 | 8.3 | 147 | 1 | .90 |
| 34,000 | neither | 515 | 8.9 | 157 | 1 | .76 |
| | ticks of 10 ms | 485 | 8.4 | 150 | .994 | .88 |
| | slots of 10 ms, no ticks | 470 | 7.9 | 153 | 1 | .84 |
| | slots with aligned ticks | 433 | 7.1 | 154 | 1 | .85 |
| | that, and members' steps of 1.5 ms, not up to 4 | 451 | 7.1 | 146 | 1 | .93 |
| 36,000* | neither; ticks; slots | 471; 464; 421 | 8.3; 8.1; 7.1 | 147; 150; 150 | 1; 1; .999 | .91; .89; .87 |
| 44,000* | the same, the last under `perf` | 430; 393; 420 | 7.6; 7.1; 6.7 | 154; 151; 168 | .950; 1; .996 | .71; .88; .62 |
| 46,000 | neither | 390 | 7.3 | 152 | .977 | .81 |
| | ticks of 8 ms | 368, 398 | 7.2 | 151, 162 | 1, .954 | .87, .61 |
| | slots of 11 ms | 354, 367 | 6.4, 6.5 | 153, 153 | 1, .994 | .86, .83 |
| | slots of 7 ms | 332, 395 | 6.5 | 145, 163 | 1, .928 | .94, .60 |
| | slots of 11 ms, members' steps of 3 ms | 342 | 6.2 | 155 | 1 | .81 |
| 46,000, a slower hour | ticks of 8 ms | 406 | 6.9 | 163 | .986 | .69 |
| | slots of 8 ms, members' steps of 1.75 ms | 401, 388 | 6.3, 6.4 | 165, 155 | .871, .999 | .65, .89 |
| | the same with steps of 1 ms | 411, 417 | 6.5 | 164, 163 | .938, .806 | .65, .66 |
| | slots of 8 ms, aggregators' steps of 0.5 ms, no frame interval | 385, 410 | 6.3, 6.5 | 150, 156 | .998, .995 | .90, .86 |

Ticks save 2 to 9% of the CPU time, and slots with ticks 9 to 16%. **No rate from 24,000/s on was 95% complete with slots.** The last row's gain did not recur in four pairs at 41,000/s.

**Wrong guess: the saving of slots raises the highest rate of one machine.** On 32 cores without IFMA, in release builds, ticks alone won each of three rounds. The first round had stolen time.

| verdicts | 38,000/s | 46,000/s |
|---|---|---|
| slots | .46, .72, .992 | .57, .72, .68 |
| no slots, ticks from 40,000/s | .78, .90, .984 | .68, .76, .74 |
| **no slots, ticks from 20,000/s** | .89, .990, .9999 | .73, .75, .88 |
| 0.5.0, in an earlier series | .992 to .999 | .95 to .99 |

So **0.5.0 is still faster near saturation** on that machine, and the cause is unknown. These builds had other changes too.

**Wrong guess: the short steps of a rotation cause its losses.** Steps of 4 ms near saturation saved 4 to 10% of the CPU time at 46,000/s, but gave .83 and .88 verdicts against .82 and .88, and were .35 and .29 complete against .43 and .61.
That change was reverted. Admission no longer counts the waits for a tick and a slot as a queue, which was not measured by itself on real processes.

Three smaller changes were measured only together, as 151 against 146 ms of p50 at 36,000/s: no margin of 2 ms for a submission's arrival, the 75th percentile of hops 1 and 2, and a grace time of at most 1 ms.
The first two were kept. A slot's length no longer grows with the rate, and a group that fills an OPRF request leaves at once.

| mean at 36,000/s, ms | wait for the tick | hops 1 and 2 beyond their links | wait for the slot | grace time | collection | opening beyond its links |
|---|---|---|---|---|---|---|
| slots of 10 ms | 6.7 | 5.4 | 3.5 | 2.1 | 62.9 | 8.7 |
| ticks of 8 ms | 3.2 | 6.8 | | | 65.1 | 8.8 |

These showed no gain at 34,000 or 36,000/s: ending a paced sleep exactly at the tick, running all of a gateway's curve jobs in its step, forwarding up to 9,000 queries/s to the uplink node, and owners within 3 ms of the median.

## Separate machines

Release builds on noisy hosts, one run for each figure. At 80,000/s the run with slots had less stolen time.

| verdicts | 0.5.0 | neither | ticks of 8 ms | slots |
|---|---|---|---|---|
| 17,000/s | .998 | .9989, p50 131 ms | .9936, 148 ms | .988, 145 ms |
| 50,000/s | .992, .989; 450 µs | .976; 501 µs | .975; 457 µs | .994, .961; 410 µs |
| 80,000/s | .789 | | .717 | .982 |

The simulator's separate machines at 45,000/s (scale 4, four seeds) gave .9965 verdicts and .95 complete without slots, and .96 to .993 and .79 to .85 with them. Ticks of 8 ms took its recall to .9923, below the limit of .993.
At 80,000/s it gave 66,000 verdicts a second with slots and 71,000 without, so it contradicts the real run. It does not model the lower cost of each identifier in a large request.
Leaving the deliberate waits out of admission made no difference there: 57,800 against 58,100 verdicts a second in an overload with retries.

## Not built

A profile with call stacks at 36,000/s gave members' step threads 258 µs for each query. It is flat, and mostly cache misses: reading one thread-local variable after each wake-up takes 0.5 µs for each query.

| HTTP, JSON and normalization | answering batches | sending frames | reading frames | curve | sleeping and `epoll_wait` | decoding messages | taking shares | gateway's timers |
|---|---|---|---|---|---|---|---|---|
| 61 | 33 | 23 | 22 | 25 | 21 | 5.5 | 5.4 | 3.8 |

- **Columnar submissions and shares, and one timer for each group.** They would remove part of the last three columns, and of 0.9 µs for decoding `Submit` at aggregators: 1 to 2% of the total.
- **Ticks at siblings.** Siblings' steps of 6 ms instead of 1.5 saved 5 µs at members, in a run whose aggregators were 8% slower, and added 10 ms. Aligned ticks would avoid most of that wait. But a request's
  time in its socket is unknown, so every cut-off would have to allow for a whole tick, and completeness is scarcer than CPU time.

## Decision

Ticks start at 40,000 queries/s, and slots at 150,000 with 40 members, or sooner with the cube of the members. Where nodes share their cores, ticks start at half of their rate.
Slots started at 55,000 for a while, on evidence that [did not hold](../measurements/limits-on-separate-machines.md#a-failure).
Slots end at four fifths of their rate. `tuning.min_rotation_rate` and `tuning.min_tick_rate` force either on or off. Several committees with slots were not measured.
