# Spare nodes, and covers that are scheduled from the cut-off

## Problem

Under noise, a third to a half of the verdicts omitted a member, and an incomplete `clear` can hide a flagged payee.

A temporary log had every request, reply and closing of each coordinator. It gave each query's *available time*, from its batch to its cut-off, and for an incomplete one
the state of the member that would have come last. Real runs are `scripts/measure_noise.py` on 26 shared Xeon cores, without link-time optimization. **Each is one run**, and none had a violation.

| incomplete queries, by the last member | `peak`, before (.0070) | `slow-nodes`, after (.115) |
|---|---|---|
| stalled, and its cover started too late | .0024 | .038 |
| down or stalled, and a holder was late too | .0044 | .017 |
| running, but far or delayed, and the available time was short | 0 | .048 |
| the querier was the only voting holder, or decoding | .0002 | under .003 |
| refused by the budget, or judged not worth waiting for | under .0001 | under .003 |

Members and nodes begin about five stalls a second. One costs a round trip, the timeout (19 ms, and 33 under noise) and the holders' response time (30 to 40 ms). That is up to 90 or 110 ms,
and the median query had 102 at the peak and about 70 under noise. On contended cores it was worse: the timeout grew by 8 ms, links never counted as idle, and a cover then waited until the member's other nodes had timed out too.

## Decision

- **A spare node** is asked with the batch for the farthest quarter of the members, and for each member whose cover could miss the cut-off. It costs a tenth of a cover's bytes, shows holders nothing,
  ends the effect of one node's stall or pause, and makes a member's silence a much better sign of a stall.
- **A cover starts** at the last moment that meets the cut-off, but not before the member is overdue, and at most 8 ms after it is late. With two nodes asked, the quantile of 1 in 8 is overdue.
  Silence counts for the whole member, from its oldest unanswered request, and a silent holder is asked last.
- **Contention delays no hedge.**
- **Spare nodes and early covers stop on a busy interface.** The delay of the peers' heartbeats shows that: 2.2 to 2.6 ms under pauses, and mostly 3 to 6 ms near the simulated capacity.
  The members' median delay cannot tell the two apart: its mean was 8 to 10 ms under pauses, and 6 to 12 ms there. The limit is 3 ms, and one long delay counts eight times.
  After an idle time, the interface counts as busy for about half a second of load. Spare nodes otherwise cost 2% of the verdicts in the first second of an overload (4,522 against 4,627, the mean of 12 simulated seeds).
- **On scarce cores only the farthest quarter gets a spare node.** It had half of the gain in the simulator, for a quarter of the frames. This rule's own gain was not measured.

## Each option's gain

Variants alternated **by batch** within one run, so they met the same stalls and pauses. Equal variants differ by up to .004. The fractions are adjusted to one distribution of available times.

| `slow-nodes`, 30 s | incomplete | closed after, ms | requests | covers | holders' words in a batch |
|---|---|---|---|---|---|
| no spare node | .307 | 61.4 | 48 | 3.7 | 9.9 |
| spare nodes, and words from two holders for covers that start after the batch | .145 | 54.5 | 75 | 3.4 | 8.6 |
| **without those spare words (chosen)** | .162 | 54.8 | 75 | 3.5 | 7.4 |
| spare words for every cover | .139 | 54.5 | 75 | 3.5 | 14.9 |
| 10 early covers in a batch instead of 4 | .146 | 54.6 | 75 | 3.5 | 9.1 |
| and lateness judged without the coordinator's last pause | .146 | 54.4 | 77 | 4.1 | 11.4 |
| or overdue after 40% of the short margin | .149 | 54.7 | 83 | 5.5 | 17.1 |
| far members that would miss a cut-off covered with the batch | .118 | 53.4 | 75 | 6.4 | 15.0 |

The last row is the only further gain. It was rejected because it covers healthy members in about a third of their batches, and each cover shows the owner's levels to a holder that colludes with the coordinator.
The chosen rules start no more covers than before: 3.5 in a batch under noise.

| `slow-aggregators`, 20 s, with spare words | incomplete |
|---|---|
| no spare node | .209 |
| spare nodes and early covers stop while the median delay exceeds 12 ms | .172 |
| while the median of the overdue requests does | .144 |
| only once that has lasted 40 to 80 ms (chosen for an idle interface) | .127 |

The simulator, with all changes of that day, without and with these, at scale 16 with 4 seeds. Spare nodes then stopped only at an interface delay of 4 ms:

| load | verdicts | complete | p50, ms | frames a query | bytes |
|---|---|---|---|---|---|
| `quiet` | 1, 1 | .9996, 1 | 119.7, 115.9 | 5.3, 5.7 | 10,264, 10,126 |
| `slow-aggregators` | .9997, .9997 | .977, .993 | 133.3, 128.8 | 6.7, 7.4 | 10,335, 11,018 |
| `slow-nodes` | .9998, .9998 | .965, .983 | 137.4, 131.1 | 6.6, 7.1 | 11,680, 11,699 |

| `near-capacity`, scale 4, 8 seeds | verdicts | complete | bytes |
|---|---|---|---|
| without these changes | .9999 | .966 | 8,483 |
| spare nodes stop at 4 ms | .983 | .964 | 8,981 |
| at 3 ms, and a long delay counts eight times | .9954 | .975 | 8,693 |
| and not before the interface has been measured under load (chosen) | .9965 | .954 | 8,768 |
| without that last rule, after gateways had begun to send each tick to one coordinator | .9992 | .973 | 8,980 |

Real runs of 8 s with all of that day's changes gave .9999 complete at `high`, .85 and .88 in `slow-aggregators`, and .88 and .93 in `slow-nodes`. Under noise a query then took 16 to 17 kB instead of 13.
An early variant alone took `peak` from .994 to .998, and its median from 137 to 134 ms.

## What failed

- **Covering every member that is overdue by the quantile of 1 in 8** once the cut-off is near, and far ones with the batch: `slow-nodes` went from .61 to .63 complete, for 28 kB a query instead of 13.
  Those covers emptied the budget before the real stalls, and mostly arrived after their members.
- **Judging lateness by the least recent delay.** A delay of the coordinator's interface then started up to 40 covers in a batch, and one simulated run of `noisy` lost a sixth of its queries for 400 ms.
- **Spare words, and ending spares only after a lasting delay,** were on the main branch at first. `near-capacity` fell to between .94 and .97 verdicts. With 400 members, spare words gained .01 for a third more words.
- **No spares for 0.5 s after any queue** was best near the capacity (.997 and .95), but would have ended them for a third to two thirds of the time under noise.
- Closing each query at its own cut-off, instead of within 4 ms, changed nothing measurable in the simulator.
- **A responder that reports its stall** was not built. A lookup is synchronous, so a really stalled node can report nothing. Only the injected stalls would have gained.

## What stands in the way

**The targets of .95 complete under noise are missed, for lack of available time.** The farthest members answer after 45 to 55 ms, and a cover that replaces one at once is hardly faster.

| available time, ms | under 50 | 50s | 60s | 70s | 80s | 90s |
|---|---|---|---|---|---|---|
| `slow-nodes`: fraction of the queries | .04 | .07 | .15 | .26 | .29 | .15 |
| of those, incomplete | .88 | .40 | .17 | .075 | .027 | .010 |
| 400 members: fraction of the queries | .004 | .013 | .05 | .16 | .26 | .24 |
| of those, incomplete | 1 | .84 | .45 | .18 | .046 | .006 |

By that table, .95 needs about 10 ms more, from hops 1 to 3 or from the opening. 400 members at 2,000/s gave .89 and .92 complete. Two thirds of the latter's omissions are new stalls of a member's only node,
whose covers are 7 ms late at the median. In the first run, one stalled member had no cover at all, which was not explained. Separate machines were not measured.
