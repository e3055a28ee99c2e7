# `nilhaven rescore` reported success although the service had refused most identifiers

Found by an independent tester of scoring, a model. A service whose case database was down refused 90 of 100 identifiers. The command printed "every level is up to date", and the old levels stayed until the next sweep, a day later.

**Cause.** Only the node that swept knew of the refusals, and the command read only the index of the last complete sweep.

**Fix.** When a sweep ends, each node asks its siblings for their refusals, and only then shows that sweep's index in its status (`refusals.rs`). The command fails if the status then has a scoring error.
After a sweep with refusals, the next follows in 5 s, and that time doubles.

An unscored row for each refused identifier would survive restarts. It needs a new operation in the log, which earlier releases cannot decode, so it could not be used while any node is absent.

The command also succeeded at once while a switch to a service still waited for an absent node. A node whose own service is not in use now refuses it.

**Cost.** An identifier that is always refused causes up to 14 more sweeps after each start.

**Tests.** `every_node_names_the_refusals_of_a_sweep_which_is_soon_repeated` and `rescoring_fails_at_a_node_whose_service_is_not_in_use`.

**Second pass.** The tester of that fix, a model, paused the sweeping node, or ran release 0.4.0 on it. A node that gave no reply counted as one without refusals, and a restart lost the counts.
Each node now also records how many search hashes it has swept. A sweep counts only if the replies add up to all of them, and the leader repeats it after 10 s otherwise.
So a restart of all nodes costs one sweep, and `rescore` at an upgraded node does not finish while a node of release 0.4.0 sweeps.
The test is `sweep_whose_refusals_a_restart_has_lost_is_repeated`.
