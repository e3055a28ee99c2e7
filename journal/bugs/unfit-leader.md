# A store leader kept its role although it could not do the work

Found by independent testers of the store, of standby tables, of scoring and of recorded histories, all models.

| the leader | effect |
|---|---|
| lost its links to the aggregators, or had round trips of 1.6 s | No write was acknowledged. Without links, no report expired either, while its siblings answered live. |
| had a stalled disk | No node could renew its lease, so all lookups and writes stopped for 12 s. |
| had no scoring service in its own configuration | No sweep began. |

**Cause.** Raft keeps a leader whose heartbeats arrive, and only a shutdown handed over. A follower's lease also waited for the leader's own apply.

**Fix.** A leader that lacks one of those abilities asks its voters for theirs (`handover.rs`), and hands over to one that is strictly fitter for 2 s. The order is total, so leadership cannot cycle.
A successor counts as having a bad disk for 10 s after a write of 1 s, and a leader only during a write of 2 s, so disks that are all slow cause no handover. A read index no longer waits for the leader's disk.
A new leader continues expiry at once, instead of after up to 4 s.

Handing over blindly would need no message, but moves the leader for ever when all nodes share the fault. The same holds for judging the relays by the leader's own unanswered minimums, which followers cannot compare.

**Cost.** The store's protocol has version 4, and still accepts 2 and 3. The rule works only between upgraded nodes, except for a stalled disk.

**Tests.** `leader_without_relays_or_the_time_hands_over_to_the_only_node_with_them`, `leader_stays_while_every_node_has_the_same_fault`, `sweeps_continue_when_the_leader_has_no_service`, and
`leader_with_a_stalled_disk_hands_over`.
