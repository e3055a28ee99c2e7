# Until k members ran, a founder refused every credential that expires

**Found by** the independent tester of the fixes to answers and the time, a model. No release had it.

**Symptom.** The aggregators and fewer than k members of a new consortium ran. With a client certificate or a token with `expires_at`, saves got 503, and so did the `confirm-time` that the status asked for.

**Cause.** Since [a first start waits for k members](first-start-guesses-time.md), its time is unknown meanwhile, so every such credential may have expired.

**Fix.** If no member has reported a time 2 s after the node's clock first agreed with the aggregators', credentials and approvals are judged by that provisional time and the aggregators' present one.
Reports, purges and the UTC day still wait. A node with an unreadable `clock.json`, or one that hears a member's time, uses no provisional time.

**Cost.** As in 0.6.0, an expired credential is accepted if a member has no observed time, no member with one runs, and the clocks of the node and most aggregators are all behind.

**Tests.** `only_running_founder_takes_a_save_and_a_confirmation_with_a_token_that_expires` and `provisional_time_judges_credentials_only_while_no_other_source_has_a_time`.
