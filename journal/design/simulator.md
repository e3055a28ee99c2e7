# The simulator

## Problem

The query protocol's safety depends on orders of events that real clusters almost never produce: a vote that is forgotten
while its accept is still on the way, or two recoveries that overlap. They have to be searched for, in the production code,
at a cost that allows a million schedules.

## Two modes on one engine

A full system spends most of its frames on heartbeats and pings. The first version sent 21,600 frames in a schedule, and
took 42 ms of CPU time at `opt-level = 1`. With only proposers and acceptors, it sent 2,200 and took 4.6 ms. That mode has
the same network, disks, checker and schedule generator; the simulator makes the masked values itself, with the real seeds.
`opt-level = 3` brings it to 3.4 ms, with overflow checks still on.

| option | result |
|---|---|
| an abstract model of the rules | not built: it would check the design and not the code |
| real node crates on a simulated runtime | not built: TLS and threads in every step, for code that holds no safety rule |
| a scheduler that picks any pending event, with no time | not built: recovery and the watermark are driven by timers |
| virtual time, with long delays and held frames | chosen |

A key ceremony runs once
for each scenario and is cached.

## No violation proves little

The first version found no violation in 5,000 schedules. To learn what that was worth, 36 safety rules were removed, one
at a time. Random schedules noticed only 24 in 6,000 seeds. Four rules were noticed by nothing at all, not counting one that
is redundant, and one of the four was the epoch fence. It had been assumed that random search would find that one.

Two causes:

- **Votes were rarely split.** Delays and losses applied to all frames alike, and rates high enough to split votes would
  keep recoveries from finishing. Prepares and accepts now have their own rate, of up to 50%, and a crash on a chosen
  message picks an accept half of the time.
- **A lost value showed only after an unlucky retry.** The retry needed a quorum that missed every remaining copy, before any
  other retry repaired it. The checker now looks into the stores, and reports a chosen value that a quorum lacks.

Both changes were made together. The table gives the first failing seed; the kind of violation shows which change was
needed. `ChosenValueLost` is the new check, and may have needed the split votes too.

| rule removed | before | after |
|---|---|---|
| sync before shares | 1,839 | 8, `ChosenValueLost` |
| a quorum of voting sources | 947 | 18, `ChosenValueLost` |
| the epoch fence | none in 6,000 | 1,793, `ChosenValueLost` |
| sync the merged values | none in 6,000 | 2,395, `ChosenValueLost` |
| the watermark after the values | none in 6,000 | 7,786, `ChosenValueLost` |
| the incarnation check | none in 6,000 | 146, split votes alone |
| no vote for a moved key | none in 6,000 | 23, split votes alone |
| handover sources are voting | 507 | 1,439: worse |

Random schedules now notice 29 of the 36 in 10,000 seeds. Scripted traces cover six more, and the last is the redundant
one ([aggregator-recovery](aggregator-recovery.md)). Two new traces passed at first even with their rule removed: one dropped the frames that it
meant to delay, and in the other the nodes kept replies from before the fault. A trace is not done until its mutation fails it.

## A timeout hid a class of traces

A proposer gives up a prepare after about 100 ms, and a recovery takes over 350 ms. So no promise could be forgotten and
then counted, unless the proposer's timer was late. In a paused process it can be, and safety must not rest on it. The
simulator therefore stalls a proposer's timers while its frames still arrive.

## Corrupted frames

Property tests of the decoder stop at the message. To reach the state machines, one test corrupts a tenth of all frames in a
running system, often with an extreme integer. It found one overflow, in the ballot round. After that fix, 3,000 seeds gave
no panic.

## What it does not show

Four rules about epochs are guarded by scripted traces alone, so the million schedules say little about them. An acceptor
that votes without sending shares is invisible to the checker in system mode; registers mode has every acceptor send them.
Seeds mean other schedules after any change to the protocol or the generator.

## With takeovers

At 24dc440, 500,000 register schedules and 20,000 system schedules, the latter with 13,395 takeovers, had no violation.
Before them, at e145e8d, 1,000,000 and 50,000 schedules had none.

## Whole nodes

System mode first had its own copies of both nodes, which gave tokens to the gateway and had no admission or key checks. It now
drives `MemberNode`, `AggregatorNode` and both publishing state machines. Registers mode still runs a bare proposer and acceptor,
because its traces must choose each ballot. At c36d1c7, 20,000 register and 1,500 system schedules had no violation; 1,290 of
their values had a covered member, and 52 were refusals.

Fixed tables from `build_version` would have been simpler, but could never be stale. The checker instead decodes the version
that the holders used, and requires levels that the owner once had, no older than its writes acknowledged 3 s before.

[Heuristics](../measurements/heuristics.md) has what the CPU model showed.

## Separate machines

Release 0.3.0 lost 5 to 14% of 45,000 queries/s on separate machines ([scale runs](../measurements/scale-runs.md)), and the load simulation
showed nothing of it. It had shared cores, a 10 Gbit/s queue for sending only, and no pause or loss.

Each node now has a speed between 1 and 2, its own cores, and one queue for both directions. The fastest interface takes 10 us a
frame plus its bytes at 4.5 Gbit/s, and drops frames beyond a backlog of 64 ms. Cores and interfaces lose 4% of their time, in
intervals of 3 ms on average. These were first guesses from the machines' counters, and the CPU costs are the earlier ones. They
were not adjusted, since unscaled runs agreed with the machines at once.

A lost frame is sent again after 10 ms and 1.25 round trips, and then after 200 ms with backoff. Later frames wait for it. There is
no congestion window, and the publishing traffic is that of tiny tables.

### Scaling

An unscaled run costs about 25 s of CPU time, and its profile is flat: the largest function, the curve's kernel, has 6%. Cheaper
cryptography would therefore have gained little. Instead one simulated query stands for 16, and a run takes about 4 s.
Bytes and jobs scale simply. Frames do not, because queries share them.

Verdict fractions of 3 to 8 seeds. The prototype has a routing bias for each gateway, a 50 ms suspicion timeout, short fixed
steps and batches, and one node that sends a small member's traffic.

| | 0.3.0 at 17,000/s | at 30,000 | at 45,000 | at 100,000 or 110,000 | prototype at 45,000 |
|---|---|---|---|---|---|
| the machines | 0.997 to 0.9999 | 0.978 to 0.9985 | 0.86 to 0.95 | 0.17 to 0.20 | 0.992 to 0.9995 |
| unscaled | 0.9996 | 0.997 | 0.92 | 0.36 | 0.9998 |
| scale 16, every frame of a member node counts 3 times | 0.996 to 0.999 | 0.94 | 0.74 to 0.81 | 0.37 to 0.40 | |
| each frame weighed by its link's traffic | 0.9986 | 0.994 | 0.86 | 0.41 | 0.984 |
| and arrivals spaced as every 16th of a Poisson process (chosen) | 0.998 | | 0.89 | | 0.995 |
| the same at scale 4 | | | 0.92 | | 0.9998 |

**One weight for all frames was wrong.** It matched 0.3.0's total number of frames. But it tripled the cost of batches, whose number
depends on a timer, and hid what merging saves on a busy link, so it was biased against short batch intervals. Now a frame with a query's own message
counts as the number of 10 ms intervals, since the link's last such frame, that 16 queries would occupy. That gives 5.3 and 2.4 frames
per query at 17,000 and 45,000 queries/s, against 6.0 and 3.2 unscaled.

**Wrong guess: a scaled query makes a gateway's step too long.** Charging small gateways 3 times a query's cost, instead of 16, changed
nothing beyond noise. It stayed, because such a step has one query at any scale.

What remains: near capacity, the prototype's recall is 0.981 at scale 16, 0.994 at 4 and 0.998 unscaled. The likely causes are the coarser
work and estimators that get fewer samples; they were not separated. The machines collapse further under overload than the model. With short
pauses on one machine, 0.3.0 has 0.9999 here and 0.988 in a local cluster, so that load shows little without noisy machines.

### Tests

The limits in `tests/timing.rs` are the targets for separate machines. Release 0.3.0 fails all ten tests.

| test | limit | 0.3.0 |
|---|---|---|
| herding at 45,000 queries/s | the busiest coordinator of each 200 ms has under half, and under 0.05 more than that of the run | 0.57, against 0.52 |
| congestion at 45,000 | verdicts 0.999, recall 0.995 | 0.925, 0.979 |
| noise at 17,000 | 0.9999, 0.998; 0.001 rejected accepts per query; no `overloaded` | 0.9986, 0.9971; 0.0042 |
| with short pauses | 0.999, 0.99; no `overloaded` | 0.9961, 0.993; 0.0002 refused |
| with packet loss | 0.9999, 0.998; no `overloaded` | 0.9973, 0.9964 |
| the busiest coordinator isolated | under 100 lost | 672 |
| 0.5 s after a burst | 0.999, 0.995; no `overloaded` | 0.979, 0.998; 0.020 refused |
| overload | 90% of the best verdict rate; under 0.001 late | 103%; 0.0031 |
| with retries | the same | 13%; 0.0024 |
| at one gateway | the same | 0%; 1.0 |

The test of two silent coordinators allowed a mean of 2 lost queries over 3 seeds, and flipped with any change. Over 96 seeds, 0.3.0
loses 1.48: nothing in 65 of them, and 25 and 28 in two. The test now has the same load and limit on those 96 seeds. Resampling them,
multiplied to other means, gives the probability of passing:

| true mean | 1 | 1.48 | 2 | 3 | 4 |
|---|---|---|---|---|---|
| 3 seeds | 0.86 | 0.76 | 0.73 | 0.61 | 0.61 |
| 96 seeds | 1.00 | 0.88 | 0.54 | 0.12 | 0.03 |
