# A member stayed covered with outdated levels

**Found by** an independent tester of standby answers, a model, and by a second one that followed its leads.

**Symptom.** After a new scorer, `accept-loss`, a large rescore or a mass expiry, a member read `safe` and stopped. Complete verdicts then
counted its previous levels for the whole absence.

**Cause.** Only an overdue write caused a withdrawal. These events change levels without a write and discard the shards, so the publisher
just stopped sending versions, and the last minimum stayed in force. The same held for misdated shards, for unknown levels, and for small
changes while holders were unreachable, when the publisher did not even read the store.

**Fix.** The publisher reads the store each second in every state but an import, and compares a fingerprint of the labels and changes with the
previous one (`level_changes.rs`). A difference must be confirmed in 2 s, like a write. Missing labels or levels withdraw at once. A session's
first read counts as a difference. A flush ends only once its own read is published or withdrawn.

Withdrawing after any 2 s without a confirmed version would be simpler, but would uncover an idle member whenever it is paused or slow.

A mass change often outlasts the discard, so the rebuilt shards began with deltas of up to 1.5 MB a second. On a slow relay those kept the member uncovered for
minutes. A discard now resets the change budget, and the shards are rebuilt once more if that costs less than 32 such deltas.

**Cost.** A rebuild for new holders withdraws the owner if it takes over 2 s, and so does a new leader that gets no version confirmed in 2 s.
A crash before the leader's next read is [a bug of its own](crash-after-level-change.md).

**Tests.** `level_changes` in crates/publishing/tests/simulation.
