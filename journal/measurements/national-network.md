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

## Against release 0.7.0

**Question.** What do home committees, the admission fix and the routing changes gain together on national.toml, in runs that alternate with release 0.7.0 on the same machines?
