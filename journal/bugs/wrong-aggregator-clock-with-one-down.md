# One aggregator's slow clock became the committee's while another was down

**Found by** an independent tester, a model.

**Symptom.** One of three aggregators was down, and another's clock was five minutes behind. Every fresh query ID got 422. With two days, so did every new report.
In the simulator, both acceptors also stopped voting if that clock was behind their watermarks.

**Cause.** Of two middle readings, every check used the earlier one. That is the cautious choice only for deletion.

**Fix.** Nodes keep both. Deletion and a batch's timestamp use the earlier, as in release 0.4.0. A coordinator's limit on future IDs and the check of the watermark use the later.
A member node lets its own clock decide between them for query IDs and reports.

**Cost.** If a member node's clock is ahead together with one of the two aggregators', that node now follows them.

**Test.** `one_wrong_clock_of_two_running_aggregators_changes_no_outcome` in the simulator.
