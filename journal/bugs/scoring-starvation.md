# A backlog, a batch, an identifier or an instance kept other reports from being scored

**Found by** the independent testers of the clients and of the store's leads, both models.

| symptom | cause | fix |
|---|---|---|
| After an import of 60,000 reports, a live report waited a minute for a healthy service. | All changes shared one lane, in order of time. | The first call has three lanes: small log entries, large ones, and imports, expiries and scans. The first has its own limits in the dispatcher, and its own lane while it fails. |
| If the service failed on an imported history, no later report was sent. | Nothing is sent before a control call succeeds, and those tried only random or waiting identifiers. | They also try the last changed identifier, one that has been scored, and the waiting live ones. |
| `UNAVAILABLE` for ten identifiers made their batches loop at 2.5 million items a minute, and stopped all others. | An outage put its batch back whole, and the next control call ended the delay. | A batch's second outage counts as an error, since a control call lies between the two. |
| An instance that answered only from its cache kept every call. | It passed the control calls, and retries stayed with it. | Every retry goes to the next instance. |
| With one thread, identifiers that waited behind a hanging one counted as failing, and were scored after up to 148 s. | Four suspects were sent at once, and all timed out. | After a timeout or a lost connection, an instance gets one suspect at a time. Once that is overdue, a control call must succeed first. |

**Rejected.** Taking `NOT_FOUND` as proof that an instance runs. A service that has lost its database would mark every identifier as failing, and those return one call at a time.
Reading the first lane from its newest end passes ever more tombstones, and misses a report that is saved during an import.

**Cost.** An identifier on which the service hangs or exits now does so at each instance in turn. With one thread, its batch still waits for up to four of its calls.
An import's first calls share the service with repeated calls and sweeps, and get at least half. While the service has scored nothing at all, `failing_count` stays 0.

**Tests.** In `dispatcher/tests.rs`: `backlog_delays_no_live_report`, `history_on_which_the_service_fails_delays_no_later_report`, `identifier_for_which_every_instance_is_unavailable_is_isolated`,
`instance_that_answers_only_the_control_identifier_is_bypassed` and `service_with_one_thread_that_hangs_on_one_identifier_gets_no_other_blamed`. On a store: `live_report_is_scored_before_a_backlog_on_which_the_service_fails_or_hangs`.
