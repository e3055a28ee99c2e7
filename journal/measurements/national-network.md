# 200 members at 20,000 queries/s on separate machines

## Do home committees gain, and why do queries time out without stalls?

**Question.** One noisy pair of runs gave .884 verdicts with home committees, against .917 with registers that a hash of the query ID assigns. Is that a real loss?
And where do the 3.5% time out that are lost even without scoring stalls? One machine cannot run 620 nodes at this rate, and has no network thread for each node.

### Method

141 virtual machines at the sites of [scale-runs.md](scale-runs.md): 20 aggregators of 6 cores, 120 member machines of 3 cores with five nodes each, and a collector.
The workload is peak.toml without events, with 200 members of 3 nodes, k = 100, 4 committees, 20,000 queries/s, 1 million identifiers and the seed 8101. No member was down.
The build is release 0.7.0 with two switches, which took turns in periods of 5 s: member m uses committee m mod 4 (*home*), and scorers do not stall.
A query ID's timestamp selected its register, so retries stayed on it. The median machine had 1% stolen, the worst aggregator of a period 4 to 34%, and the worst member machine 38 to 63%. No run had a violation.

### Home committees gain

One run of 65 s. A cell lists the periods, without the second around each switch.

| variant | verdicts | complete | p50, ms | thousands of packets/s sent by the median aggregator |
|---|---|---|---|---|
| hash | .951, .967, .956 | .63, .58, .60 | 165, 167, 165 | 22, 21, 22 |
| home | .973, .973, .970 | .68, .75, .68 | 163, 159, 165 | 19, 19, 18 |
| hash, no stalls | .973, .979, .969 | .89, .92, .90 | 148, 145, 148 | 21, 20, 20 |
| home, no stalls | .983, .977, .983, .981 | .91, .94, .93, .93 | 148, 144, 142, 142 | 18, 18, 18, 17 |

Homes remove about a third of the losses and an eighth of the packets. A second run of 24 s with the trace had one period of each home variant, and did not confirm it:
.964 against .931 and .984 with stalls, and .961 against .977 without. Its home periods had the worst aggregators, with 23 and 30% stolen.

### The timeouts are the committee's own bursts

**Wrong guess: slow machines lose the queries.** Every coordinator lost some, and 2 to 5% were lost while the median machine had 1% stolen.
The second run traced one query in 32, and every batch. Of 621 traced losses, 513 got their third share too late.

| | typical verdict | those 513 |
|---|---|---|
| ms until the third share | 151 | 214 |
| of that, links and scoring delay | 99 | 97 |
| ms that the accept and the share waited beyond their links | 4 | 25 |
| ms that the query waited for its batch | 10 | 17 |
| ms that the accept waited for promises | 0 | 7 |
| closed at the cut-off | 2% | 85% |
| scored twice | 1% | 25% |

A frame's wait beyond its link's least delay, in ms:

| frame | p50 | p90 | p99 | p99.9 |
|---|---|---|---|---|
| batch request | 2.8 | 10 | 39 | 67 |
| batch reply | 2.2 | 8 | 16 | 52 |
| accept | 2.1 | 9 | 45 | 104 |
| share | 1.1 | 4 | 22 | 50 |

The long waits are on the way out of aggregators: 3.6% of the frames that they sent waited over 20 ms, and 0.6% of those that they received. They come in episodes of 100 to 250 ms, which hit most of one committee's machines together, and at times no other committee.
A batch took 280 requests on average, and often 400, because the coordinator asked a spare node of every member. A machine sends about 22 packets in a millisecond. In one episode:

| ms | new batches in the committee | requests that it sent | median wait of a request, ms, at each of the five coordinators |
|---|---|---|---|
| 0 | 3 | 1,020 | 4, 2, 2, 3, 4 |
| 20 | 2 | 800 | 7, 2, 2, 2, 2 |
| 40 | 6 | 1,934 | 18, 2, 2, 2, 3 |
| 60 | 5 | 1,816 | 19, 4, 6, 2, 5 |
| 80 | 4 | 1,484 | 19, 16, 14, 11, 9 |
| 100 | 2 | 488 | 18, 18, 33, 12, 26 |
| 120 | 5 | 1,039 | 10, 30, 55, 14, 44 |
| 140 | 5 | 1,108 | 16, 29, 46, 17, 44 |

The mean is 1.8 batches in 20 ms. My reading of three such episodes: one fan-out delays its coordinator's heartbeats, its peers take over with batches of their own, and those delay their heartbeats.
Accepts and shares wait in the same queues, for longer than the cut-off allows. The trace's own start caused the worst episode, with a quarter of the traced losses.

## What is left without the bursts?

**Question.** With home committees, and without the feedback between suspicions and batches, what does national.toml lose at full size, and where? It is also the first use of the product's own trace across machines.

### Result

New machines in the same layout ran national.toml for 40 s with the seed 8103, 20 million identifiers, ten members down, and the burst on one identifier. The build is a predecessor of 3b0bdd8e, which still dropped its slots while idle.
**One run: .9867 verdicts, .79 complete, recall .986, a median of 163 ms and a p99 of 195,** without a violation. 0.5% of the answers were late. A query took 3,085 µs of CPU time and 60 kB.

The [hop trace](../design/hop-trace.md) computes the limit from the links' least delays and the workload's scoring delays. The three columns of machines are over each machine's mean.

| mean ms | limit | typical | slowest 1% | incomplete | lost | median machine | 90% | last |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| all | 102.4 | 162.3 | 207.8 | 174.2 | 204.2 | 159.2 | 165.0 | 195.4 |
| client and HTTP |  | 3.1 | 29.1 | 3.5 | 24.9 | 2.8 | 4.4 | 29.0 |
| forwarding to a sibling and back |  | 1.6 | 6.0 | 1.8 | 6.8 | 1.6 | 2.3 | 5.8 |
| evaluation | 24.3 | 33.3 | 42.6 | 40.7 | 55.0 | 30.8 | 39.4 | 93.1 |
| 1 tick, blinding, wait for a hedge |  | 5.8 | 9.0 | 9.3 | 13.9 | 2.8 | 8.9 | 13.7 |
| 1 link | 12.1 | 12.5 | 12.8 | 13.1 | 11.8 | 12.1 | 15.5 | 15.7 |
| 1 arrival wait |  | 1.7 | 3.4 | 2.9 | 9.7 | 1.8 | 6.8 | 7.4 |
| 2 OPRF server |  | 0.7 | 1.0 | 1.0 | 2.1 | 0.7 | 1.9 | 2.1 |
| 2 link | 12.1 | 12.5 | 12.8 | 13.1 | 11.8 | 12.5 | 13.3 | 15.2 |
| 2 arrival wait |  | 1.4 | 3.2 | 2.1 | 7.4 | 1.4 | 2.5 | 4.8 |
| 2 finalizing |  | 0.2 | 0.3 | 0.3 | 0.5 | 0.1 | 0.3 | 0.8 |
| collection | 55.2 | 95.4 | 97.1 | 97.2 | 103.4 | 93.0 | 97.6 | 101.1 |
| 3 sealing, earlier coordinators |  | 0.1 | 0.1 | 0.2 | 0.3 | 0.0 | 0.1 | 3.0 |
| 3 link | 5.5 | 11.2 | 11.4 | 12.2 | 12.5 | 11.0 | 14.0 | 14.1 |
| 3 arrival wait |  | 1.1 | 1.9 | 1.9 | 4.5 | 1.0 | 2.9 | 4.2 |
| 4 wait for a batch |  | 9.8 | 13.7 | 14.0 | 15.4 | 9.1 | 12.1 | 16.1 |
| 4-5 until the last answer | 49.8 | 72.5 | 65.6 | 64.0 | 64.6 | 70.0 | 72.5 | 72.8 |
| 4 wait before asking |  | 33.0 | 23.2 | 24.2 | 15.5 | 28.4 | 32.6 | 34.5 |
| 4 link | 15.4 | 13.7 | 13.9 | 13.3 | 15.0 | 13.4 | 15.8 | 17.5 |
| 4 arrival wait |  | 2.6 | 3.5 | 3.2 | 9.2 | 2.2 | 5.5 | 23.1 |
| 5 scoring, with its delay | 18.9 | 8.4 | 6.3 | 7.4 | 5.9 | 8.2 | 11.5 | 16.5 |
| 5 link | 15.4 | 13.7 | 13.9 | 13.3 | 15.0 | 13.7 | 15.1 | 16.4 |
| 5 arrival wait |  | 1.4 | 4.2 | 2.7 | 8.6 | 1.5 | 4.9 | 6.6 |
| 5 decoding, wait for the cut-off |  | 0.7 | 2.4 | 4.3 | 1.5 | 1.4 | 2.9 | 3.1 |
| opening | 23.0 | 29.0 | 33.3 | 31.0 | 35.8 | 30.4 | 32.8 | 53.5 |
| 6 wait for promises |  | 0.2 | 0.2 | 0.1 | 0.3 | 0.2 | 0.2 | 0.4 |
| 6 link | 9.7 | 11.1 | 11.4 | 11.9 | 11.2 | 11.6 | 15.6 | 16.1 |
| 6 arrival wait |  | 2.0 | 3.5 | 2.7 | 4.6 | 2.3 | 3.4 | 4.0 |
| 7 vote, sync, wait for a frame |  | 2.4 | 3.2 | 2.6 | 4.0 | 2.5 | 4.3 | 4.6 |
| 7 link | 13.3 | 11.9 | 12.2 | 12.0 | 12.4 | 12.3 | 14.5 | 14.7 |
| 7 arrival wait |  | 1.3 | 2.9 | 1.7 | 3.3 | 1.4 | 2.1 | 17.7 |
| from the batch to k members |  | 38.8 | 41.8 | 42.1 | 47.3 | 39.4 | 43.6 | 48.1 |
| from the batch to the cut-off |  | 88.0 | 70.2 | 69.4 | 48.5 | 92.8 | 100.6 | 102.6 |
| % forwarded |  | 60.6 | 67.9 | 59.2 | 59.9 | 68.7 | 87.7 | 100.0 |
| % with several coordinators |  | 0.4 | 8.2 | 3.4 | 16.2 | 0.6 | 4.5 | 7.4 |
| % closed at the cut-off |  | 5.0 | 62.2 | 72.6 | 78.0 | 15.5 | 51.7 | 62.0 |
| % whose last answer is a cover |  | 67.1 | 54.5 | 52.6 | 41.6 | 62.4 | 65.6 | 66.6 |
| sampled queries |  | 10848 | 1085 | 22785 | 1403 |  |  |  |

| % of a machine's time | user | kernel | disk | stolen | idle | the node's busiest thread | the network's thread |
|---|---|---|---|---|---|---|---|
| median aggregator | 14 | 28 | 2 | 2.5 | 54 | 46 | **75** |
| highest of each column | 20 | 33 | 3 | 38 | 63 | 51 | 82 |
| median member machine | 13 | 22 | 0 | 1.2 | 62 | 14 | 35 |
| highest of each column | 23 | 37 | 1 | 38 | 84 | 28 | 50 |

| committee | stolen at its aggregators, % | queries lost at its coordinators, % |
|---|---|---|
| 0, which also relays the standby tables | 18, 0.5, 38, 5, 1 | 3.0, 1.7, 10, 4.8, 2.3 |
| 1 | 2 to 4 | 0.3 to 0.6 |
| 2 | 1 to 8 | 0.1 to 0.3 |
| 3 | 0 to 3 | 0 to 0.05 |

| the largest groups of losses | % of all queries |
|---|---|
| the batch lacked k members at the cut-off; 77% at the three fast coordinators of committee 0 | 0.49 |
| the verdict left its gateway in time, and reached the client late; a third at two nodes of one member | 0.36 |
| a successor proposed too late | 0.17 |

This build's table may count some takeovers in the first row.

| kB a query | |
|---|---|
| covers' words | **31** |
| batches, and those for covers | 17 and 2 |
| scores | 4 |
| everything else | 6 |

**What stands in the way.**

- *Verdicts.* One slow aggregator in a committee is tolerable, and two are not. Gateways skipped them, but the other three then built the lost queries' batches only 27 ms before the cut-off, and reached k members 52 ms later.
  Committee 0 is also the only one with the tables' traffic, and the balance ignores that. The quiet committee 3 met the target.
- *The median* is 60 ms above the limit. 33 ms pass before the last needed request leaves, which in two thirds of the queries asks for a cover. Ticks and slots take 16 ms, and a slot's owner is 6 ms further away than the nearest coordinator.
- *Completeness.* Most incomplete verdicts lack a late member whose holders had been asked, and had not answered by the cut-off.
- The machines mostly wait. The one busy resource is still each aggregator's network thread, and covers are now half of its bytes.

At 50,000 queries/s with the same four committees, for 10 s and without the burst: .900 verdicts, .33 complete, recall .94 and a median of 173 ms. Half of the losses lacked k members at the cut-off, mostly in committee 0.
The network thread was 80% busy, and the node's busiest thread 47%.

## Against release 0.7.0

**Question.** What do home committees, the admission fix and the routing changes gain together on national.toml, in runs that alternate with release 0.7.0 on the same machines?

A third set of machines ran national.toml for 30 s with the seed 8104, in three pairs, each with the new build first. That is 3af300a5 with six switches at their defaults. Each run started its nodes anew, and the same ten members were stopped once they were covered.
Each build used its own load generator: one process for each member in 0.7.0, and one for each machine now.

**These machines were heavily disturbed.** In four runs, the median aggregator had 12 to 23% stolen, the worst about 60%, and the median member machine 11 to 19%. In the first, three of the four committees had two or three aggregators above 25%.

| | 0.7.0 | new |
|---|---|---|
| verdicts | .474, .428, .465 | **.664, .769, .819** |
| p50, ms | 183, 187, 186 | 180, 179, 177 |
| late answers, % | 13, 15, 11 | 9, 9, 6 |
| first pair: complete, recall | .15, .87 | .24, .91 |
| first pair: `overloaded`, % | 21 | 4 |
| first pair: CPU µs and kB a query | 3,567, 45 | 3,150, 55 |
| first pair: violations | 0 | 0 |

I gave the machines back before I saw that the collector's files had exceeded the limit of a download. The second and third pairs therefore have only the start of their summary lines, and **their count of violations is unknown.**

The new build loses 36 to 66% fewer queries in each pair, and is far from the target. In its first run, the losses follow the committees: 2 to 6% in the one with a single slow aggregator, and 20 to 75% at the coordinators of the others.
Half were batches that lacked k members at the cut-off. With homes, a member cannot leave a committee in which most aggregators are slow.
The skeleton did not run beside these, so the best that these machines allow is not known. No alternating comparison on quiet machines exists yet.
