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
