# A member that fell behind a mass expiry stayed covered with the expired reports

**Found by** the independent tester of the fixes to time and scoring, a model, in [the check for overdue expiry](guessed-time.md).

**Symptom.** 400,000 reports expired at once. The member stopped answering, and its holders counted them in complete verdicts for 27 to 46 s on a loaded machine.

**Cause.** The shards were to be discarded after the expiry step, but that step used up the timeout of every maintenance pass.

**Fix.** The expiry step discards them between its rounds. Doing so before it instead would withdraw a member whose few overdue reports are about to be expired.

**Cost.** A member is out of the verdicts, and says so, from 5 to 10 s into such a backlog until its end, and uncovered until its tables are rebuilt.

**Test.** `shards_are_discarded_while_the_leader_never_catches_up_with_its_clock` in `crates/store/src/tests/clock_errors.rs`.

**Second pass.** Nodes stopped answering 5 s into the backlog, but the shards were discarded only 5 s later, a delay that is meant for an unknown time after a start.
With 600,000 reports, complete verdicts counted expired ones for 13 s. A backlog that fills the leader's pipeline, which takes 15,000 reports, now skips that delay. A member
that returns with as many overdue reports therefore rebuilds its tables. On an overloaded machine, whose backlog lasted 28 s, the withdrawal still took 9.5 s.
The test is `shards_are_discarded_without_delay_only_for_a_large_overdue_backlog`.

The same tester saw that the purge's refusal of an unproven expiry had lost its test; `purge_stops_at_a_report_whose_expiry_is_not_proven` restores it.
