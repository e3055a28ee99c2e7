# A minimum names the approved manifest

**Problem.** An aggregator learned a member's approvals only from its pings. One that was down, emptied or added while the member stopped had to guess from the k and the cohort size in
the member's minimum. It omitted the member and its former mates after a restored k, and covered it under the revert of a regrouping that it had approved. Both had expected-failure tests.

**Decision.** A minimum also has the hash of the newest version that its owner has approved, and the publisher signs a new one as soon as that changes. Minimums are already signed, stored at a
majority, recovered and read by every coordinator. A cover needs a minimum, so no cover is used without the approval that belongs to it.

| option | result |
|---|---|
| The version's number | The replacement of a withdrawn version has the same number. |
| Aggregators exchange the pings that they have seen | A second replication, and an aggregator could invent an approval. |
| Also delete the pings and `member-approvals.json` | Not done. A node outside committee 0 stores no minimums, so after a restart it would apply no former cohorts until committee 0 answers. Minimums of release 0.5.0 name no hash either. |
| Score under a version only once its minimum is stored | Not done: every new version would stop all members while committee 0 is down. |
| The same, only for a version that needed an approval | Not built. Only the leader knows that the minimum is stored, and its siblings would learn it with the relays' next status, up to 3.5 s later. Gateways use a version after 3 s, so every approved version would cause refusals, and one during an outage of committee 0 would stop all queries. |

**What remains.** A member can score under a version before its leader has stored the new minimum. If it then stops, an aggregator that has also missed all its pings knows only the previous approval.
That takes a crash within one round trip of the approval, or a leader that reaches no majority of committee 0 for the whole time.
It exposes something only if a further version then reverts a regrouping while the member is down: the member is covered under cohorts that it had approved before.
That coordinator has the same inputs if the member stopped before the regrouping, and must then cover it. So only the rejected last option separates the two.
`known_issue_coordinator_that_has_missed_the_approval_covers_the_owner` is expected to fail.

**Review.** The independent reviewer of the design, a model, asked about an owner that is down across the upgrade, and one without holders. The first has a minimum without a hash, for which the earlier
inference applies. The second signs a withdrawal, which has the hash too.

An old minimum keeps its digest, so that its signature and its witness stay valid.
