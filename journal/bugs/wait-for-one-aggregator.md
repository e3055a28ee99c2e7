# A member waited for one stopped aggregator

**Found by** the independent tester of the answers, a model.

**Symptom.** A committee restarted while fewer than k members ran, and one aggregator of three stopped before the others came. The early member got `too_few_responders` until that aggregator returned.

**Cause.** The [wait for k reports](late-loss-reports.md) ended only on the word of a run whose history has the newest restart. Each recovering acceptor has its own restart, so that was often one run.
The check of a sibling's loss had the same mistake: it named one restart, and a returning node counted no shares until it had seen that one.

**Fix.** A majority of admitted runs that k members have checked also serves, and only their shares count meanwhile. Siblings name every restart of their last loss, and any complete one suffices.

**Tests.** `checked_majority_serves_without_the_only_aggregator_that_has_the_newest_restart`, `returning_node_recognizes_the_loss_of_a_sibling_by_a_concurrent_restart`.
