# A committee did not notice that it had lost values

Release 0.6.0 [replaces this mechanism](../design/lost-decision-logs.md) and its tests.

**Found by** the fixer of [two replacements in a row](second-replacement.md), a model, by reading. Each case exceeds the fault model, and opened a query ID a second time in the simulator.

| case | cause | fix |
|---|---|---|
| all disks are empty | the disks are those of a first start | members are witnesses |
| a majority restarts on earlier machines with intact markers, after both were replaced at once | neither knows of the other's replacement | the same |
| a machine is replaced during another replacement's recovery | the first one has synced an epoch, and so passes for a node of an interrupted first start | an empty store defers its epoch if a quorum has recovered |

**Witnesses.** A recovery finds every value that was chosen before it. A member node that names such a value, which the store lacks, therefore proves a loss,
whatever its cause. Its age is measured on monotonic clocks. The acceptor then expires every ID that can precede its recovery. See "Aggregator recovery" in `docs/protocol.md`.

The first version kept openings only in memory, so a restart of the whole network lost them. The second dated a saved opening by the wall clock, which
[failed under clock errors](loss-dated-by-wall-clock.md).

A deferred epoch needs no new argument: that store is a bad disk until it has recovered, and a bad disk may lose any write.

| other attempt | result |
|---|---|
| expire earlier IDs at every first start | rejected on paper: a new network refuses queries for 60 s, or for as long as its clocks were ahead |
| a store with values proves a loss if fewer than t have recovered | failed register schedule 432: one disk that is lost during a first start leaves the same stores |
| a replacement takes an epoch above 2^16 | rejected on paper: an added committee inherits that epoch, and would take its first start for a loss |
| an acceptor recovers again when a member names a higher epoch | rejected on paper: one member could stop the committee at any time |

**Cost.** After such a loss the committee refuses queries for 60 s. A member can feign one after an aggregator's restart, and is then named in its log. Member nodes of 0.4.0 are no witnesses.
A member node with queries syncs one small file every 10 s.

## What stays open

- **No witness connects.** If every member node that had an answer is down or has lost its file, empty disks pass for a first start. No fix exists: every running node then has
  the state of a real first start, in which it must answer. A witness also misses a loss that spares its last value.
- **A replaced majority still runs.** Its processes never recover, and form a quorum for a gateway that reaches only them. They have seen nothing but a partition from the minority, in which they must answer.
  Only stopping the replaced machines prevents it.

**Tests.** `testing/simulator/tests/traces/lost_values.rs`, and on processes `earlier_answer_expires_after_all_aggregator_disks_are_emptied` and
`restarted_member_node_shows_that_all_aggregator_disks_are_emptied`. `known_issue_empty_disks_reopen_ids_if_the_witnesses_are_lost_too`
and `known_issue_a_replaced_majority_that_still_runs_forms_a_quorum` are expected to fail.
