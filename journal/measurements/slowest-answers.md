# The slowest answers on separate machines

## The problem

At 17,000 queries/s, separate machines lost between 0.002% and 0.7% of the queries with the same code, in bursts of about a second. Averages by
hop did not say why. So a temporary build logged, on one clock for all 41 machines:

- each lost query's submissions, cut-off and shares, including those that came after its timeout;
- each late proposal, slow vote, slow sync, late step, gap between a peer's frames and change of suspicion;
- each pause of a core, from a real-time thread on every core that slept for 5 ms.

The layout is that of [the fourth series](scale-runs.md#fourth-series-040-against-030). No run had a violation.

## What loses queries

**Cores hardly ever paused, and networks often did.** In the first five runs, one machine had pauses over 15 ms by the dozen, and no other had more
than four. The first guess, that the hypervisor takes a coordinator's core, was wrong.

| cause | evidence | share |
|---|---|---|
| The hosts stop each machine's network every 5.2 s | With **no node running**, UDP round trips of 2 to 3 ms between member machines rose to 30 to 88 ms every 5.2 s, on all 15 pairs, within 2 s of each other. That was after each machine had written 3 to 6 GB. It also came and went on machines with a small history. | Nearly all of a bad run: at 45,000/s, 8,300 of 9,100 losses fell in four such bursts. |
| One gateway's machine is slow for the whole run | Its OPRF round trips took 50 to 100 ms instead of 30. Its member's other nodes lost almost nothing. | 328 of 523 losses were at one member. With 2 billion identifiers, most were at one machine. |
| A coordinator's network stops for 30 to 80 ms | All four peers' frames have a gap at once. The lost queries had waited for a hedge, and were proposed 125 to 150 ms after their arrival. | 50 to 250 queries each time, about twice in 25 s. |
| The benchmark's own set-up was not synced | All five acceptors' votes took 150 to 330 ms at once, in the first run on new machines. It did not recur once the set-up ended with `sync`; first use of the machines' memory may have been the cause instead. | 1,594 of 2,407 in that run. |
| Load that starts from nothing | Curve threads, connections and congestion windows are cold for the first second. | Not counted: it is in the warm-up. |

The first cause has a floor. A gateway's machine that is silent for 70 ms in every 5.2 s holds back 1.3% of its answers, by 35 ms on average. A median
answer has 65 ms to spare, and one that has waited for a hedge about 25. By calculation that loses about 0.3% whatever the nodes do, unless a client sends
every query to two machines. **99.99% needs machines whose network does not stop for longer than about 30 ms.**

The second cause is the client's to fix: see [client outliers](../design/client-outliers.md).

## Comparing variants on noisy machines

Whole runs could not rank anything: neighbours changed the loss by a factor of 100 within minutes. So all nodes switched between variants every 1.3 s by
their wall clocks, and gateways counted each slot apart, without its first 0.3 s. `journal/patches/tail-variants.patch` of commit 439aec3 has the switches, for 21586ef.
Even then a variant's loss is decided by one or two slots, so the share of answers over 180 ms is the steadier figure. Times are at the gateway.

| 17,000/s, 10 or 11 slots each | lost | over 180 ms | mean, ms | incomplete |
|---|---|---|---|---|
| as before | 0.013% | 0.23% | 131.8 | 0.99% |
| A: rank coordinators by their farthest members, not by the k-th | 0.002% | 0.18% | 131.0 | 0.59% |
| A, and frames every 2 ms | 0.023% | 0.25% | 129.4 | 1.00% |
| A, and a cut-off 6 ms earlier | 0 | **0.03%** | 130.3 | 1.20% |
| A, and two nodes of each far member asked at once | 0.013% | 0.13% | 126.8 | 0.38% |

| 45,000/s, noisier hosts, 13 slots each, all with A | lost | over 180 ms | mean, ms | incomplete |
|---|---|---|---|---|
| the margin as before | 0.50% | 3.98% | 149.0 | 12.0% |
| B: a margin 6 ms longer, up to 40 ms | 0.09% | 2.07% | 149.9 | 14.6% |
| B, and two nodes of each far member | 1.56% | 4.52% | 150.0 | 17.2% |
| B, and a hedge asks one more node, not two | 0.99% | 3.36% | 150.6 | 18.7% |
| B, and a far member's cover also waits 8 ms | 0.39% | 1.73% | 148.0 | 12.6% |

At 60,000/s, frames every 6 ms, batches every 12 ms, aggregator steps of 1 ms, a wider spread of routes and an uplink node up to 2,500 queries/s all gave
means of 148 to 153 ms against 149 to 150. At 17,000/s, frames every 6 ms, batches every 4 ms, a fourth OPRF server, shares without slack, later suspicion and a penalty
for a coordinator's recent stalls were no better than the baseline, in a run that the hosts' stalls dominated.

**Kept: the opening margin is at least 27 ms**, not 24. An earlier cut-off was the only change that helped in every comparison. Adding 6 ms to every margin took the
simulator's recall near capacity from 0.991 to 0.985 for almost no verdicts, and a floor of 30 ms took it to the target of 0.998 under packet loss. So only the floor moved,
by half as much, which was not measured apart on machines.

**Kept: only a timeout in the opening lengthens that margin.** Any timeout did, and it falls by only 0.01 ms for each query that closes at its cut-off, so one bad second cost members long after.
In the simulator, recall near capacity rose from 0.9936 to 0.9950.

Not kept:

- **Ranking by the farthest members.** The gain is within the noise. The simulator shows none, and 7% more frames.
- **Asking two nodes of each far member.** It buys 4 ms while the network is idle, and loses once it is busy.
- **Writer threads** that take the aggregator's `send` calls (`journal/patches/writer-threads.patch` of commit 439aec3): 0.985 and 0.947 at 75,000/s, against 0.994 and 0.952
  without. The step thread was 54 to 62% busy, and the platform's network tunnel 67 to 70%.

## A takeover that voids no accept

In the simulator, with pauses of 25 to 70 ms at each aggregator 0.4 times a second, and 12 seeds of 6 s:

| a successor preempts only while two quorum round trips and this much remain | lost to pauses | lost to an isolated coordinator |
|---|---|---|
| no limit | 461 | 161 |
| 10 ms | 396 | 227 |
| 20 ms | 359 | 223 |
| 30 ms | 268 | 313 |
| never | 359 | 775 |

A late prepare voids the accept of a coordinator that has just resumed, but the same prepare saves queries after a real failure. Without any takeover a pause
costs about 30 queries, which is what the spare time allows. Always preempting (448 against 408), withholding the prepare once the peer is heard again (402), and suspecting only after 25 ms (384)
were within the noise. So was routing away from a coordinator that has stalled recently, with unequal pause rates: 137 to 161 against 156, for 4 ms of the median.

With pauses of 10 to 30 ms, or with packet loss, about half of the lost queries had such a prepare: the successor adopted the voided value, and proposed it 19 ms later.
**Kept:** a successor prepares at only t - 1 peers. The first coordinator, the successor and the last peer are still a quorum. The successor promises locally, which
takes no round trip, once it has a value and a peer is still silent. If another aggregator is down too, there is no such quorum, and it prepares everywhere as before.
Paxos does not care where a prepare goes, so no message changed.

| 64 seeds | before | after |
|---|---|---|
| `noisy`: lost queries in 2 s; rejected accepts per query | 11; 0.0006 | **4**; 0.0000 |
| `coordinator-isolated`: lost queries | 222 | 233 |
| `packet-loss`, 32 seeds, on an earlier commit | 18; 0.0020 | 12; 0.0004 |

A coordinator that is heard again may never have received the query. The successor then held its value until the prepare timed out, after more than 100 ms.
It now promises locally at the cut-off, unless it has seen an accept. On 8 seeds, lost queries went from 2 to 0 in `noisy`, 10 to 6 in `packet-loss` and 0 to 1 in
`short-pauses`, which is within the noise; `coordinator-isolated` was unchanged.
