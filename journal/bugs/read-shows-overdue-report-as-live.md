# A read showed a report as live long after its expiry

**Found by** an independent tester, a model, as a lead. Another model reproduced it on processes.

**Symptom.** For about 0.3 s after a member's restart, reads said `live` for a report that had expired 47 s before.

**Cause.** Lookups wait until the leader has expired overdue reports, but reads returned the stored state. The same held during a mass expiry, and while no aggregator was reachable.

**Fix.** Reads, searches and exports show a report as expired if it is overdue at every time that the present may have. If that is in doubt they wait up to 3 s, and then give the stored state.
A 503 would block backups for as long as a backlog or a doubt lasts.

**Cost.** Such a read can take 3 s longer, in the first 5 s of a doubt.

**Tests.** `read_shows_an_overdue_report_as_expired_before_the_leader_can_expire_it` and `record_is_marked_as_expired_only_if_it_is_overdue_at_every_possible_time`.
