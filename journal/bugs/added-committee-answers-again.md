# An added committee answered a query ID that the older committee had lost

**Found by** the independent tester of random histories, a model, in 2 of 2 runs.

**Symptom.** The version that adds committee 1 spreads late, so committee 0 decides IDs that later move. Every machine reboots, and committee 0 returns on old disks. The moved IDs got a second verdict from committee 1.

**Cause.** A gateway copied the older committees' suspect IDs once, when it first heard the added one. It missed a loss that still awaited siblings or `confirm-time`, and IDs that only the wall clocks had dated.
By reading, it also missed a loss if it heard the added committee before the older one's new runs.

**Fix.** The first check of an added committee waits until the gateway has heard a majority of each older one since, and serves their queries. Their histories then have every restart before the handover, and each finding is dated.
The added committee also inherits that the older ones were used, so that a loss of its copies before its first query is no founding.

Consulting the older logs at every query was rejected on paper: a later loss there would refuse the added committee's queries too, and a loss that the gateway has not seen would still be missed.

**Cost.** A member node without a record of an added committee uses it one round of statuses later, and not while an older committee lacks a majority. Committees of the first manifest have no handover, and do not wait.

**Tests.** `added_committee_reopens_no_id_whose_loss_the_gateway_has_yet_to_date_or_to_see` and `added_committee_inherits_the_lost_ids_of_older_ones`.
