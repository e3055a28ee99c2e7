# A restarted holder is ready before coordinators ask it (open)

**Found by** the independent tester of the promises, a model: one member stopped 0.6 s after another had returned, and two or three verdicts were incomplete.

**Cause.** A holder is ready once it has what no running owner could send again. Coordinators choose holders from the inventories, which a node sends each second, and they choose again every 0.5 s.
In the simulation of publishing, a ready holder is in every plan 1.4 s later. Until then an owner can have only one key holder, which has no vote in its own queries. That fits the few
incomplete verdicts, but the run itself was not traced.

**Not fixed.** Readiness could wait for the plans. That would lengthen every start, and on an empty disk it would wait for the tables of running owners too. The
[steps for maintenance](../../docs/standby.md#taking-a-member-down-for-maintenance) avoid the gap, since the advice is computed from the same plans.

**Tests.** `known_issue_restarted_holder_is_ready_before_coordinators_ask_it`, which is expected to fail, and `restarted_holder_is_in_every_plan_within_two_seconds_of_being_ready`.
