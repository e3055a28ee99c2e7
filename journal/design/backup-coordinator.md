# A backup coordinator whose prepare carries its value

This code is not in the product. Commit f858dd56 has it in `journal/patches/backup-claims.patch`.

## Problem

Isolating the busiest aggregator at 17,000 queries/s lost 221 queries in the simulator; the target is under 15. A successor got its copy from the coordinator,
so copies were lost with it, and a takeover needed delayed and partial prepares to survive false alarms ([takeover](takeover.md)).

The floor, for a failure just before the accept on the links of `peak.toml`, is a median of 184 ms with a second scoring, 162 ms with a ready value, and 135 ms if no prepare returns to its proposer.

## Options

| option | outcome |
|---|---|
| a delegated ballot: the backup owns the next ballot, and an arbiter confirms that the first has no vote | An earlier prototype. It needs encrypted shares, special quorums and a copy of every promise, and fails if the coordinator never prepared or the arbiter is down. Not built again. |
| the gateway chooses between two accepted values | Rejected on paper: a cheating member opens both. |
| a claim: the prepare carries the value, and all aggregators count the promises | Chosen. It has the delegated ballot's three hops, and leaves registers, disks, recovery and the opening unchanged. |
| members send each response to the backup too | Not built. It would give a ready value without a second batch. |

## Safety

A claim is Paxos with the proposer's choice computed in several places, so its ballot must get the same value in all of them. The candidate needs t voters without a value. A prior value
needs the promises of all voters, so it excludes the first case. A voter's promises for one ballot agree, since it accepts no lower ballot afterwards, and never acts in that epoch after a restart.

`claims/model.rs` checks the production rule with a coordinator, a claim, a retry and one restart from any disk. It is exhaustive for 3 acceptors, where it catches six mutations.
For 5, an exhaustive search passed 4.7 million states without a violation and was stopped after 100 s, so 5 and 7 get random orders. Manifest changes and overlapping recoveries are covered only by the
simulator's schedules, whose checker derives each claim's values itself.

The independent reviewer of the design, a model, found what both had missed: a repeated promise can hold the claim's own value, whose zero seed it does not show. An acceptor would then vote under another seed,
and the gateway would open an invalid sum. Such a promise now counts as a refusal.

## Simulated losses

`coordinator-isolated`, scale 16, seeds 0 to 15, which were also used for tuning. The busiest coordinator had 45 to 50% of the queries. There was no fourth OPRF server, sibling hedge or rotation.

| variant | lost | bytes per query |
|---|---|---|
| handoffs and takeovers | 221 | 8,456 |
| scores after a silence of at most 15 ms, and prepares on suspicion | 173 | 9,393 |
| the same with 10 ms | 312 | |
| with 22 ms | 144 | |
| with 15 ms, and never prepares | 289 | |
| with 15 ms, and prepares at that silence | 441 | |
| with 15 ms, and the copies wait for no other frame | 171 | |
| with 15 ms, and scores always | 279 | 14,260 |

Two guesses were wrong. A short silence was expected to be free, since scoring voids nothing, but it loses more, probably because false alarms load the noisy machines. And scoring always,
which lost 8 in the prototype beside other changes, is worse here. It is not yet shed under load. The default scores after at most 25 ms.

Most traced losses were 100 to 140 ms old at the failure, at a median latency of 139 ms. No second scoring fits then, so the target needs a lower ordinary latency, a smaller share for each coordinator, or a cheaper ready value.
Neither variant has been measured on real processes.

## Why it is not merged

It loses more queries without a failure. With the default of 25 ms, whose loss in the load above was not recorded, four of the simulator's `timing` tests fail:

| load | verdict fraction | limit | rejected accepts per query |
|---|---|---|---|
| 45,000 queries/s | 0.98848 | 0.995 | 0.0189 |
| noisy machines | 0.99979 | 0.9998 | 0.0096; the limit is 0.001 |
| packet loss | 0.99890 | 0.9995 | 0.0234 |
| after a burst | 0.99883 | 0.999 | 0.0048 |

The probable cause is that a backup prepares at all acceptors as soon as it suspects, which voids a paused coordinator's accept. The deleted delayed and partial prepares prevented that, so they were not redundant.
Never preparing halved the rejected accepts in the isolation load, but lost more there. The base commit was not run through these tests for comparison.

Three `traces` tests fail too. Their causes come from reading them, and are not confirmed:

| test | probable cause |
|---|---|
| `a_live_member_uses_the_flag_keys_that_its_holders_have` counts 12 flags, not 6 | A query is scored twice without a failure. `Peers::get_silent` may take a peer that leaves its idle state for silent. |
| `known_issue_a_delay_beyond_the_link_timeout_is_missed_between_sparse_queries` fails at 400 ms | The same, or the test takes a backup for the coordinator. |
| `the_deadline_of_a_request_that_waited_for_a_paused_node_allows_for_that_wait` gets a verdict | It holds accepts, and a claim sends none over a link. |

The protocol crate's tests pass, as do the simulator's `checker`, `corruption`, `load`, `slow_nodes` and `schedules` (1,500 register and 252 system schedules), and the end-to-end `verdicts::` tests.

## What remains

1. Find the second scoring without a failure.
2. Delay a backup's prepare while its promises would still arrive with its scores, and claim if the value comes first. Then repeat the four loads, with new seeds too.
3. Shed `always` under load, and measure both variants on real processes, with the rotation and with `faults.toml`.
4. Add expiring promises to the model, and run more schedules.
5. Not started: one message of shares for each accept and gateway, and a timer in place of the proposer's scan of its prepares.
