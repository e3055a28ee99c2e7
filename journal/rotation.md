# One stream of batches, and aligned ticks

## The problem

Up to five coordinators each send a batch every 8 ms, and each batch costs every member a step and two packets. One stream needs 125 batches a second instead of up to 625.
A prototype with one wall clock saved a fifth of the CPU time, but cost 14 ms. The guess was that aligned ticks would win that time back. **They do not.**

The floor, by calculation: with round trips of 10 to 40 ms, an arbitrary coordinator is 5 ms farther than the nearest of five. The wait for a slot equals that for a
batch, and the margin for a punctual arrival adds 2 to 6 ms.

## The design

The lowest-numbered working aggregator plans the slots, and the others convert them to their own monotonic clocks. A gateway picks the slot that finishes soonest, which weights
coordinators by distance and delay without any weights. A busy one holds its queries until that slot's departure, less the 90th percentile of hops 1 and 2.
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

## Decision

Slots start at `tuning.min_rotation_rate`, which 40 members do not reach by default. The first patch also deleted the weighted draw, concentration and the gateways' frame interval.
**That hurt:** the isolation of the busiest coordinator lost 277 queries, against a limit of 250. All three remain, and apply while there are no slots.

With 400 members at 2,000 queries/s, slots gave .78 to .92 verdicts, against about 0 without them.

Not built: ticks at siblings, a columnar submission with one timer, and the removal of share slacks. Not measured: separate machines, several committees, and alignment apart from grouping.
