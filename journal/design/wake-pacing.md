# Which waits buy CPU time cheaply

## Problem

At 17,000 queries/s on 32 slower cores, the median query took 158 ms and 82% of the verdicts were complete, while a third of the cores were idle. The links and scorers alone take 111 ms.
The mode for shared cores began when other processes used 30% of them, and lengthened six intervals at once. Nobody knew what each of them cost or saved.

## Method

A temporary patch let every node change its intervals at the same moment, every 2 or 3 s, so one cluster ran up to 18 variants. The first second of each is left out. All runs are `steady.toml` with 1 million identifiers
on virtual Xeon cores with IFMA, without link-time optimization, beside builds on other cores. **Each figure is one or two seconds of one run,** and the CPU time of one variant drifted by up to 30% within a minute.
Wake-ups and packets did not drift. No run had a violation. Fourteen of these cores behave like the 32 slower ones: 152 ms and .84 complete.

## Each interval by itself

30,000 queries/s on 26 cores, without stalls. The first row is the mode for shared cores in full, and each other row changes one thing in it.

| change | p50, ms | CPU, µs | wake-ups | packets | ms gained for 1% of CPU time |
|---|---|---|---|---|---|
| none | 148.0, 148.2 | 290, 293 | 2.0 | 7.4 | |
| a thread may save two wake-ups | 146.5 | 290 | 2.1 | 7.4 | free |
| a timer ends a paced sleep | 140.5 | 305 | 2.4 | 7.7 | 1.5 |
| members' steps of 2.5 ms instead of 5 | 138.6 | 326 | 2.7 | 7.7 | 0.8 |
| batches every 8 ms instead of 13 | 144.2 | 314 | 2.2 | 7.7 | 0.5 |
| aggregators' steps of 0.5 ms instead of 1 | 144.2 | 313 | 2.3 | 7.4 | 0.5 |
| ticks of 6 ms instead of 12 | 145.8 | 307 | 2.1 | 7.6 | 0.4 |
| no detour to three coordinators | 146.5 | 347 | 2.3 | 7.9 | 0.1 |
| no frame interval | 148.0 | 293 | 2.0 | 7.4 | |
| no hedge delay | 148.0 | 315 | 2.1 | 7.5 | |

**The pacer multiplied waits.** A sleeping thread ignored its timers, so a query that had waited for a tick then waited for a step too. So did every reply whose scoring delay had ended, and a batch takes the longest
of 38 such waits. That delay is injected, so part of this gain exists only where a reply waits for a timer. The two parts were not separated.

## Where the cores run out

17,000 queries/s on 14 cores, with stalls. All but the first row have the new pacer, and a fixed growth of the intervals.

| growth | use of the cores | verdicts | complete | p50, ms |
|---|---|---|---|---|
| the former rules | 62% | .9998, .9997, .9998 | .84, .84, .84 | 152, 151, 154 |
| full | 69% | .9996 | .88 | 146 |
| three quarters | 71% | 1 | .988 | 138 |
| half | 82% | 1 | .994 | 136 |
| a quarter | about 90% | .43 | .35 | |

The least latency is just before a collapse, and three quarters of the gain are had at 70%. The intervals therefore grow from 50 to 80% instead of from 30 to 70%. Longer intervals lower the use, so it settles within that range.
Both signals, that use and a thread's own wait for a core, now lengthen steps by the same rule: to at most 4 ms at members, and 1 ms at aggregators.

## One wait instead of three

A link sent a frame only every 4 ms unless a message was urgent, so a query could wait on hops 1, 3 and 7. Ticks existed only in the mode for shared cores, or above 40,000 queries/s.
These are 17,000 queries/s on 26 cores, without stalls or growth. About 5.6 of a query's packets are HTTP and siblings', and the others are an aggregator's.

| frame interval, ms | ticks, ms | p50, ms | packets |
|---|---|---|---|
| 4 | none | 128.8, 128.9 | 15.3, 15.5 |
| none | none | 125.2 | 18.6 |
| none | 4 | 126.4 | 16.6 |
| **none** | **6** | 126.9, 127.5 | 15.8, 15.9 |
| none | 8 | 127.5 | 15.3 |
| 4 | 8 | 130.5 | 14.5 |

A tick merges the same frames, and also their curve arithmetic, so the frame interval was deleted, and so was the rate from which ticks start. Ticks of 8 ms cost no packet, but while every node lost 15% of its time they were
.84 to .89 complete, against .93 and .95 for 2 and 4 ms. **The choice of 6 ms costs an aggregator about 5% more packets than before.** In the simulator's `near-capacity` (scale 4, eight seeds), the verdicts were .9962 at first,
.9992 with the new pacer, and .9990 with these ticks; the recall was .9933, .9962 and .9970.

## One coordinator for a tick

**Wrong guess: a tick's queries share their frames.** Each query's fingerprint drew its coordinator. Near capacity all five have weight, so a tick made up to five submissions and 25 frames of shares, which the frame interval had merged.
Its removal lowered the simulated best rate from 69,000 to 64,000 a second. The draw now follows the member and the ID's timestamp in steps of 16 ms. These are the simulator's separate machines at scale 4.

| variant | verdicts a second at 80,000/s: seed 0; seeds 1 to 3 | 45,000/s, six seeds: verdicts | recall | p50, ms | frames |
|---|---|---|---|---|---|
| the fingerprint draws | 58,200; 57,300 | .978 | .989 | 142 | 3.5 |
| that, with ticks of 12 ms | 66,900; 60,800 | .980 | .987 | 144 | 3.4 |
| **the timestamp draws** | 67,300; 61,700 | .994 | .998 | 137 | 3.4 |

The cost is that a member's IDs with one timestamp all go to one coordinator, until its delay lowers its weight.

## The highest rate

Punctual timers add 0.3 wake-ups to a query. At 38,000 queries/s, 18 cores gave .70 to .86 verdicts with them, and .90 and .91 when timers waited like inputs, which added 7 ms. A rule that made them wait from 76 to 84% of the cores
**showed no gain** at 36,000/s (.966 to 1 with it, .92 to 1 without), and was dropped. The saturation rate of one machine may therefore be up to a tenth lower than it could be.

## Slots

With the new pacer, one stream of batches is the cheapest way to fewer packets. This is another seed of the same load, without a frame interval.

| variant | p50, ms | packets to and from aggregators |
|---|---|---|
| ticks of 8 ms | 124.8 | 9.4 |
| ticks of 12 ms | 126.3 | 8.4 |
| three coordinators | 126.6 | 7.8 |
| batches every 12 ms; 16 ms | 127.0; 129.3 | 8.0; 7.2 |
| slots of 4 ms; 6 ms; 8 ms | 125.5; 127.6; 128.6 | 6.9; 5.8; 5.1 |

**They are still not the default, because their margins multiply pauses.** With `slow-nodes`, slots of 5 ms took 157 to 165 ms and were .63 to .80 complete, against 151 to 157 ms and .81 to .85 without them.
With a fixed grace time of 0 or 1 ms, a fixed margin of 1 or 2 ms for the tokens, and unlimited extra batches, they were level (.85 to .91, against .84 to .89), with 15 to 20% fewer packets at aggregators. That variant deletes two learned margins, but was not run
with hundreds of members, for which they exist, nor through the simulator's failures. It is the next step where an aggregator's packets are the limit.

## No gain

| attempt | result |
|---|---|
| half the batch interval for a query within 12 ms of missing its cut-off | `slow-aggregators`, eight alternating seconds each: .888 complete against .893, with 5% more packets |
| growth from 45 or 50 to 70%, after EPYC machines had refused queries at a use of 72 to 75% | `slow-nodes` on 12 and 14 cores, nine alternating pairs: 2 to 5% less CPU time, but 1 to 2 ms slower, 4 points less complete, and no more verdicts. Not run on EPYC |
| saving six or eight wake-ups instead of two | none |
| shares without slack | none, with 8% more packets |
| aggregators' steps of 0.25 ms; batches every 6 ms; 256 elements within a step | under 0.5 ms each |
| members' steps of 0.5 ms | 1 ms, for 40% more wake-ups |
| no time reserved for a gateway's steps, with `slow-nodes` | .992 verdicts against .994 to .998 |
| ending an aggregator's sleep when an injected link delay ends | not run: it would only change the local cluster |

Waking only for the link that completes a hop was not built. A member cannot tell from the socket whether a frame is a batch, or the first or the last reply of a quorum.
Handovers to other threads were left alone: traces give all of them and the sync 1.7 ms.

## Result

One run each on 26 cores, with the other changes of the same day, so these are not this entry's own gains.

| situation | verdicts | complete | p50, ms | CPU, µs |
|---|---|---|---|---|
| `peak`, before; after | .9998; 1 | .996; 1 | 140; 126 | 594; 607 |
| `quiet`, before; after | 1; 1 | 1; 1 | 129; 123 | 2,946; 3,623 |
| `high` | 1 | .995 | 134 | 487 |
| `slow-nodes` | .998 | .91 | 149 | 1,118 |

**`slow-nodes` misses .95 complete, and intervals cannot close that gap.** With steps of 0.5 and 0.25 ms, no ticks and batches every 4 ms, an earlier build was .909 complete, against .905 with steps of 2 and 0.5 ms, ticks of 4 ms and batches every 8 ms.
The remaining time is the pauses themselves. On 14 cores `peak` takes 122 to 143 ms, depending on the seed and the hour, because it needs the longer intervals there.
