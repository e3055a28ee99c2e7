# Estimators and one congestion controller

## The problem

On separate machines, [the timing model of 0.3.0](timing-model.md) spent the deadline's spare time on batching, and its controls
amplified every pause: a late member caused covers, covers caused queues, and queues caused takeovers. It was replaced by
`crates/protocol/src/timing/`: `estimators.rs`, `pacing.rs` and `congestion.rs`. The server and the simulator share one step loop,
`driver.rs`. No message changed. [Protocol](../../docs/protocol.md) describes the result, and [performance](../../docs/performance.md) has its figures.

Except for the simulator's, every figure here is **one run of 8 to 15 s** during development. Other tenants took up to 6 of the aggregators' 40 cores, and that moves
a result more than most changes did. No run had a violation. The variants are environment switches in commits 09c2737 and 5cb9e81.

## What moved the result on separate machines

| version | 17,000/s | 45,000/s | 75,000/s |
|---|---|---|---|
| 0.3.0 | 0.9989 | 0.897 | |
| first version: fixed batch interval, lateness relative to the median member, a hedge budget in bytes | 0.9976 | 0.949 | 0.656 |
| and routes weighted by rate | | 0.959 | |
| takeovers grouped, routes and OPRF servers chosen by delay, link-time optimization | | 0.9985 | |
| member steps of 1 ms, and at most one frame per link in 4 ms | 0.9997 | 0.9994 | 0.993 |
| and the aggregator's step on its own thread | | 0.9971 | 0.962 |

**Votes stalled for 50 to 80 ms at all acceptors at once.** Per-hop metrics showed it, and profiles did not. The probable cause was a
successor that sent one accept for each query that it proposed again. Equal proposals are now grouped, and a takeover that was not prepared in
time is dropped. The stalls went away with these changes, which were not measured separately.

**Short steps and few frames are separate needs.** A long member step adds its wait to five of the seven hops. A short one sends more
packets, which is what the virtual network charges for. So the step is short, and each link has its own frame interval. That costs about 5 ms of the median.

**Spreading queries in proportion to the rate lost.** Each further coordinator that a gateway uses adds a batch for every member, and so more frames.

**A second aggregator thread showed no gain**, here or on one machine (0.987 at 40,000/s). With link encryption and sockets on one thread and the step
on another, each frame waits for one more wake-up. It was deleted. [The aggregator's step](../measurements/aggregator-step.md) has the other design.

The uplink node gave 0.9980 against 0.9968 without it at 17,000/s, which is within the noise. It is kept for its packet count, and only below 1,000 queries/s per member.

## One machine needs the opposite

With 125 processes on 32 cores, short steps cost cores, and a wait for a core is longer than the step that it saves.

| steps | CPU per query at 12,000/s, us | p50, ms | verdicts at 40,000/s |
|---|---|---|---|
| 1 ms, exact timers | 1,247 | 133 | 0.83 |
| 2 ms, timers on the step's tick | 910 | 137 | 0.967 |
| 3 ms, and three coordinators | 846 | 142 | 0.99993 |
| **1 to 3 ms by the scarcity of cores, and then three coordinators** | 902 | 133 | 0.997 |

The final alternating runs show that this does not recover all of the cost: from 30,000 to 40,000/s a query takes 14 to 7% more CPU time than in
0.3.0, and the highest rate did not rise. The gap is widest at the lowest of these rates, so the steps probably grow too late.

The signal must not include the step's own work, which was 0.3.0's feedback loop. The first one, how late a sleep ends, also counts a
hypervisor's pauses, and lengthened steps on separate machines that had idle cores. The kernel's run-queue wait does not. The cluster runs could not tell them apart:
0.996, 0.997 and 0.876 at the three rates with 5.7 cores stolen, against 0.998, 0.956 and 0.878 with 4.8.

## Wide links and many members

`wide.toml` gave 0.57 with a margin of 4 ms, and 0.876 with 10 ms. With short steps and batches every 4 ms it gave 0.924, at a recall of 0.68. So the
intervals shrink where the links leave little spare time.

With 200 members at 6,000/s on separate machines, the intervals for 40 members gave 0.785, and longer batch intervals with more slack gave 0.899. The
batch interval therefore grows with the number of members above 80. Its cap at the spare time follows from arithmetic at 1,024 members, and was not measured.

## Admission

A [window](admission-window.md) has since replaced the rate limit of this section.

In the simulator, a proportional-integral controller on the delay that aggregators report left 0.2 to 0.3 of the queries a verdict: the
reports wait in the queue that they describe. The gateway now limits its own rate from what it sees itself, a standing delay of 25 ms together with timeouts.
A first version took its baseline from the first samples, so a cluster that started under overload with retrying clients had no verdicts.

The controller refuses later than 0.3.0's did. It serves far more under overload, and more of its answers are late: 0.44% against 0.20% in the
simulator, and 1.41% against 0.32% with retries. Most of those fall in the first second.

## Takeover

- A fixed wait of 20 ms before a successor's prepare removed false takeovers, and raised the loss to two silent coordinators from 1.5 queries to 6. The
  wait is now per query, and only as long as that query can afford.
- Short steps while a takeover is in progress took that loss from 2.46 to 1.93. On 192 seeds it is still **worse than 0.3.0**: 1.36 against 0.86.
- OPRF requests without slack took the loss to an isolated coordinator from 353 queries to 125.
- A coordinator that restarted took its whole share of queries at once, and 1,931 were lost in two seconds. It now starts gradually.

## Hedges

Asking a member's other nodes 8 ms before its holders cut a query from 9,584 bytes to 8,057 in the simulator. The lateness margin first ignored
responses that a cover had overtaken, so it stayed at its floor and caused more covers; sampling them took 8,000 bytes to 6,000.

## The simulator's limits are not the targets

`tests/timing.rs` runs at a quarter of the real rate and capacity. Eight of its nine tests fail on the previous timing model. Their limits guard against
regressions, and several were set after the measurement, below the target. An independent review judged that they are no evidence that a target is met.

| scenario | target | limit | measured |
|---|---|---|---|
| 0.1% packet loss | 0.9999 | 0.9995 | 0.9997 |
| near capacity: verdicts, recall | 0.999, 0.995 | 0.995, 0.993 | 0.998, 0.995 |
| queries lost to an isolated coordinator | under 100 | under 250 | 160 |
| late answers under overload | 0.1% | 2% | 0.4 to 1.4% |
| the controller alone, at twice a queue's capacity | 0.9 | 0.85 | 0.881 |
| one gateway at eight times its capacity | 0.9 | no test | 0: the simulator has no HTTP admission filter |

## Open

- When the tokenizer finds a server silent, other pending OPRF requests still wait for their own hedge timers.

Later entries trace [the slowest answers](../measurements/slowest-answers.md), and replace the rate limit by [a window](admission-window.md).
