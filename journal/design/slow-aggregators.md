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
- **No query skips the slots.** One that has missed its slot is transferred to the peer whose slot decides it soonest, once. The coordinator tells the gateway, which then expects rejections from that peer.
- **Small consortia keep their rules.** With the doubled weight and the earlier stall reports, 40 members sent 5% more frames and 7% more bytes, for no more verdicts.

The choice of owners with its two thresholds, the budgets for extra batches and for announcements, the learned grace time and the longest wait for a slot are deleted.

## Tried without a gain

| option, in the simulator | verdicts | compared with |
|---|---|---|
| owners planned by measured time, in a constant period | .967: each change of the plan started an episode | .995 |
| a delay that is the mean over 100 ms; over 250 ms | .990; .994 | .995 |
| a grace time of 4 ms instead of 2 | .995, and .67 complete | .995, .72 |
| slots of 12 ms instead of 15 | .994, and .74 complete | .995, .72 |
| an opening margin of up to 44 ms | .995, and .51 complete | .995, .72 |
| extra batches instead of transfers | .994, and 77 batches/s; the three quietest seeds lost .0016 to .0064 | .995, 68; .0003 to .0008 |
