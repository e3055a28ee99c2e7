# A repeated `nilhaven report --id` conflicted with itself

**Found by** two independent testers of the clients, both models.

**How it showed.** With a `submit` token, or when an outage ended during the repeat, it got 409 and the advice to use a new ID, which counts
the case twice.

**Cause.** `confirmed_at` defaults to now. The command read the first run's time, and ignored every error of that read.

**Fix.** The node names `confirmed_at` as the field of a 409 if nothing else differs, and the command takes that as a duplicate if it chose
the time. After any other conflict it reads the report, and fails on an error of that read without advising a new ID.

The retry hint does not name `--confirmed-at`: during a repeat it would be the wrong time.

**Cost.** A conflict costs the node one read. A `submit` token learns that only the time differs.

**Tests.** `a_repeated_report_command_has_the_content_of_the_first`, `statuses_follow_the_lifecycle_of_a_report`.
