# A restarted holder was ready before coordinators asked it

**Found by** the independent tester of the promises, a model: one member stopped 0.6 s after another had returned, and two or three verdicts were incomplete.

**Cause.** A holder was ready once it had what no running owner could send again. Coordinators choose holders from the inventories, which a node sends each second, and they choose again every 0.5 s.
In the simulation of publishing, a ready holder was in every plan 1.4 s later. Until then an owner can have only one key holder, which has no vote in its own queries. That fits the few
incomplete verdicts, but the run itself was not traced.

**Fix.** A starting node sends its inventory every 100 ms, and asks each connected aggregator node whether its plan includes it. That node chooses again at once.
It agrees if the holder has the chosen version and each later one up to the minimum, since the next choices use those. The holder is ready when the last replies of all agree.

A first version stopped asking a node that had agreed. It failed in one of ten seeds: another committee learns the minimum late, agreed early, and then chose a version that the holder lacked.
The final one held in 160 seeds.

**Cost.** A start takes up to 3 s longer. After that time the node is ready anyway, because fetching the large tables of running owners can take minutes; the maintenance advice shows such a gap. Two new messages in `nilhaven-standby/5`.

**Tests.** `restarted_holder_is_in_every_plan_from_its_readiness_on`, and `holder_that_cannot_fetch_the_table_of_a_running_owner_still_gets_ready`.
