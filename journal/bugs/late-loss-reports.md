# A gateway without a record answered before the loss reports arrived

**Found by** the independent tester of lost logs, a model, in [a trace](../measurements/testing-lost-logs.md#lost-logs).

**Symptom.** With the other members' reports of a loss held for over 2 s, a retry got `TooFewResponders` after a verdict.

**Cause.** The wait for reports ended when a run was 2 s old, however few members had checked it.

**Fix.** A status says whether k members have checked the run. Until one from a run after the newest restart says so, the gateway returns a provisional `too_few_responders` instead of any opened value.
Readiness still follows the timeout, so a founding with fewer members becomes ready.

**Cost.** After a restart of a committee with fewer than k members running, refusals are provisional, and so are retries of decided IDs.

**Test.** `gateway_without_a_record_waits_for_k_reports_without_a_timeout`.
