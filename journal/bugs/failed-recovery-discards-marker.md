# A failed recovery made an aggregator discard its own marker

**Found by** the independent testers of queries and of the queries' leads, both models.

**How it showed.** One of three aggregators was down. Another had 3 s of write errors, or was killed while it wrote the epoch of its recovery. No query got a verdict until
an operator attested it. After the write errors, `status` named only the error, and not that remedy.

**Cause.** The peer recorded the recovery in round 2, while the node's own disk lacked the epoch. The next attempt took that record for a recovery on another machine.

**Fix.** A recovery with an intact marker is recorded in round 3, after the marker has confirmed the epoch. [The design](../design/attestation.md#a-failed-recovery-must-not-supersede-its-own-marker)
has the argument and the options. `status` lists a recovery's wait beside a disk error.

**Cost.** A recovery waits for up to three more syncs of the metadata. An operator's attestation still ends with the run, so a fault in the recovery that it has started needs a second one.

**Tests.** `recovery_that_fails_in_any_round_keeps_the_marker`, `marker_from_a_snapshot_of_the_machine_does_not_count_after_a_later_recovery`,
`source_records_a_recovery_with_a_marker_only_in_round_3`, `marker_schedules_interrupt_recoveries_but_need_no_operator`.
