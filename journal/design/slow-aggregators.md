# Why 200 members timed out, and how queries avoid a slow aggregator

## Problem

On separate machines, 3.5% of the queries of 200 members timed out, even without stalls and even at 6,000/s. **The first guess, coordinators on slow machines, was mostly wrong.**
A trace showed episodes of 100 to 250 ms, in which the egress of all five aggregators of one committee queued for 15 to 60 ms while no time was stolen. Such a machine sends 20 to 25 frames in a millisecond,
so anything that goes to every member takes it 10 to 30 ms. **A queue caused further fan-outs, which kept it up:**

| a queue made | which cost |
|---|---|
| heartbeats late, so that four peers suspected the node, and then retracted that | a status to 600 nodes from each peer, twice |
| gateways and successors submit or take over its queries | a batch outside the slots |
| submissions miss their slot; some gateway does so in nearly every slot | the same |
| gateways prefer a coordinator with a shorter queue, whose slot was too far away | the same: 30% of the queries in one episode |
| the planner change the slots' owners | a status to 600 nodes from each aggregator, and every slot moved |

Three things started episodes: a spare node for all 200 members, which doubled a batch; the key checks, which nodes that had connected together kept sending together, every 5 s; and the first 64 members' pings and tables, which had no phase.

## The simulator

The load `national` is one committee with 5,000 queries/s, 200 members of 3 nodes, 10 of them down, and the real round trips. `Hardware::BUSY_HOSTS` gives each machine an egress queue of 27,000 to 40,000 packets/s,
which also sends an ACK for every second received frame, and a log-normal stolen fraction with a median of 2%. Five member nodes share a machine. Seeds 4 and 7 have an aggregator that loses 41% and 70%.

Two earlier models were wrong. Steps took the cores in turn, and so met the stolen time of all six. And one queue served both directions, although only the real egress queued.
The second still showed two causes before the trace had been read: spread key checks and phases took it from .921 to .961 verdicts, and unannounced suspicions to .980.

Seeds 0 to 7 of 3 s at scale 4. The rows are cumulative, and all have the spread key checks. **One seed's episode moves a row by .002 or more**, so only the larger steps are real. These seeds were also used for tuning.

| change | verdicts | complete | p50, ms | batches/s |
|---|---|---|---|---|
| before | .890 | .50 | 167 | 90 |
| suspicions travel in OPRF replies and batches, and are not announced | .981 | .58 | 166 | 92 |
| transfers; 30 ms until a suspicion, and 50 until a gateway's own | .985 | .56 | 166 | 79 |
| spare nodes only for the farthest quarter; requests 45 µs apart | .995 | .68 | 164 | 75 |
| fixed slots for all, and twice the weight of the delay | .989 | .64 | 164 | 78 |
| one overdue node suffices for a stall report | .970 | .71 | 162 | 82 |
| **no query skips the slots** | .995 | .72 | 162 | 68 |

The two dips are collapses of seed 7, caused by the fourth row of the first table. In the last row, the seeds whose aggregators lose under 8% have .9992 to .9997, and the others .984 to .9965.

| the last row's losses | fraction | submitted, batch, cut-off and accept at, ms |
|---|---|---|
| closed at the cut-off, and the opening or the gateway then met a pause | .0027 | 33, 59, 139, 137 |
| a long wait for a slot, or a transfer | .0014 | 38, 103, 135, 157 |
| the coordinator lacked k members at the cut-off | .0011 | 48, 81, 139, 158 |
| late tokens | .0002 | 88, 127, 142, 170 |

### Fresh seeds

Seeds 30 to 33 at scale 1 were far worse: .89 to .99, with 6% refused by admission where two aggregators were slow. **The load had begun without slots.** Those batches, and then the slots' announcement, caused an episode whose delays and
admission windows lasted for seconds. Seeds 30 to 34 of 2 s at scale 2, after 2 s of warm-up:

| cumulative change | verdicts | worst seed | complete | p50, ms |
|---|---|---|---|---|
| the last row above | .9906 | .962 | .66 | 163 |
| a large consortium keeps its slots while it is idle | .9943 | .983 | .79 | 158 |
| a transfer that is late again moves on, and causes no batch | .9964 | .988 | .78 | 159 |
| **ticks stay a slot apart while slots are skipped** | .9962 | .990 | .79 | 158 |

Only the first change is beyond the noise. The second closes the last way from a queue to an extra batch, apart from takeovers. The third cut the transfers from 1.4% to 0.8% of the queries.
The first costs a lone query up to a few slots, which was not measured.

The final code on seeds 40 to 43, at scale 3:

| variant | verdicts | worst seed | complete | frames and kB a query |
|---|---|---|---|---|
| **default** | .9966 | .992 | .79 | 24, 54 |
| slots of 11 ms (`batch_interval_ms = 6`) | .9993 | .9991 | .82 | 26, 54 |
| stall reports as soon as a hedge | .9946 | .986 | .78 | 24, 59 |
| hedges at the quantile of 1 in 20 | .9939 | .989 | .79 | 25, 63 |

**The gain in verdicts of shorter slots did not recur:** seeds 44 to 47 gave .9976 with them and .9978 without. They were .80 complete against .73. They are not the default, because the real network threads are already three quarters busy.

Other loads did not change beyond the noise, on six seeds: `quiet` and `noisy` lost no query before or after, and `wide` had .9937 and .9954 verdicts.
`noisy-400-members` lost none on three seeds, and was .81 complete with either code. Its recall fell from .998 to .995.

## Separate machines

One committee at 5,000/s on quiet hosts, with 0 to 8% stolen. The variants took turns within one run, for four periods each, and for three while one aggregator's process was stopped for 40% of the time.
A cell has the verdicts, the complete ones and the median in ms. The slots' owners were still planned by distance.

| cumulative variant | quiet | one aggregator stopped |
|---|---|---|
| before | .9972, .89, 157 | .983, .82, 159 |
| unannounced suspicions, spread key checks | .9995, .94, 156 | .990, .84, 156 |
| transfers, and longer timeouts | .9992, .94, 152 | .993, .86, 155 |
| **fewer spare nodes, requests 45 µs apart** | .9993, .95, 158 | .9957, .80, 162 |
| not chosen: no spare node, 70 µs | .9987, .92, 164 | .9964, .71, 166 |
| not chosen: an opening margin of 36 to 44 ms | .9991, .72, 158 | .9959, .58, 160 |

## Decision

- **Every aggregator keeps one slot, and gateways skip a slow one's.** A skipped slot sends no batch, so that node is relieved, and the others send no more batches than before. Nothing is planned or announced, so nothing oscillates:
  the node's delay is a mean over a second, and its share returns as that falls. By calculation, one gap makes the mean wait 1.1 ms longer than four even slots would.
- **No query skips the slots.** One that has missed its slot is transferred to the peer whose slot decides it soonest. The coordinator tells the gateway, which then expects rejections from that peer.
  A rejection that overtakes this notice is ignored, and its query gets a provisional refusal at the deadline instead.
- **Small consortia keep their rules.** With the doubled weight and the earlier stall reports, 40 members sent 5% more frames and 7% more bytes, for no more verdicts.

The choice of owners with its two thresholds, the budgets for extra batches and for announcements, the learned grace time and the longest wait for a slot are deleted. The named constants did not fall: four went, and six came.
No other rule was tested for removal.

## Tried without a gain

| option, in the simulator | verdicts | compared with |
|---|---|---|
| owners planned by measured time, in a constant period | .967: each change of the plan started an episode | .995 |
| a delay that is the mean over 100 ms; over 250 ms | .990; .994 | .995 |
| a grace time of 4 ms instead of 2 | .995, and .67 complete | .995, .72 |
| slots of 12 ms instead of 15 | .994, and .74 complete | .995, .72 |
| an opening margin of up to 44 ms | .995, and .51 complete | .995, .72 |
| with two slow aggregators: a query that is short of time ignores the doubled weight | .978 | .980 |
| the same: a spare OPRF server however slow it is | .971 | .978 |
| extra batches instead of transfers | .994, and 77 batches/s; the three quietest seeds lost .0016 to .0064 | .995, 68; .0003 to .0008 |

## What stands in the way

All of national.toml on separate machines, before the changes of "Fresh seeds", gave .9867 verdicts and .79 complete, in 163 ms. Three committees lost up to 0.6%. The fourth lost 2 to 10% at each coordinator: two of its aggregators had 18% and 38% stolen,
and it also carries the standby tables.

- **With two slow aggregators, no quorum and no slot is spare.** The largest class of losses had its tokens after 65 ms, and its batch 27 ms before the cut-off, and k members took 52 ms.
- **A quarter of the losses were verdicts that had left their gateway,** mostly on a few member machines. No routing helps those.
- **A query that waits until its cut-off has 32 ms for any pause.** 78% of the lost ones had closed there, against 5% of the typical ones. A longer margin costs more complete verdicts than it saves queries, so the second round must get shorter:
  two thirds of the batches still end with a cover, which is asked for after 33 ms on average. Stall reports between an organization's committees are not built.
- **Packets that do not depend on the queries** keep the simulated egress 60 to 70% busy. Of a committee's 115,000 frames a second, pings, statuses and fence replies are 17,000, and tables as many. A fence reply could share its status's frame.
