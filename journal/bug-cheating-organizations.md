# One organization can still falsify or stop verdicts (open)

**Found by** the author of the [threat model](../docs/threat-model.md#integrity), a model, by reading. Each case has a `known_issue_` test in the simulator's traces, or in `crates/standby`.
The designs below were assessed against the code. None was built or measured.

| symptom | design | obstacle |
|---|---|---|
| A member cancels others' flags, or makes every sum invalid. | A fully linear proof that each value is one of the five levels (Boneh et al. 2019). | With three repetitions in this field, a value takes 76 bytes instead of 4: 290 Mbit/s at the peak for each identifier of a query, to each verifier. Acceptors need every member's values instead of the sum, and one more round before the responder set is fixed. They must also not learn the coefficients of [authenticated sums](bug-coordinator-replaces-token.md). |
| An owner's only answering key holder removes flags. | Require two holders of each kind. | The hash that a second holder confirms covers the words, but not the masked blinds, which differ between holders. So even a confirmed key holder can shift the sum, and as a member it can do so through its own value. |
| A table holder makes only hits undecodable. | The same. | An owner is then uncovered whenever one table holder is left, or the second is late. |
| A coordinator asks for an outdated table. | Holders refuse versions below the owner's minimum. | Holders do not read minimums. A newer version is no substitute: the other kind of holder may never have received it. They would need the aggregators' majority reads. |
| An aggregator stops its committee with the highest ballot. | Acceptors ignore ballots far above their own. | Heartbeats, promises and recovery messages carry epochs too, and a recovery after lost values jumps on purpose. One false `Expired` promise or a preempting prepare also ends a query, so no bound on ballots restores progress. That needs Byzantine agreement, and so at least four aggregators. |
