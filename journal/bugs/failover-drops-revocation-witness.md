# A change of leader dropped the pending witness of a revocation

**Found by** the independent tester of the operator's tools, a model.

**How it showed.** A member without holders revoked a token while the aggregators were down, and its leader was killed. Long after all had returned,
older copies of its node directories passed as current, and the token was valid.

**Cause.** A withdrawn owner signed another minimum only for a write of its own session. A new leader kept the witness that it had inherited.

**Fix.** The first rise of a session's witness counts as a write, and so does a change of the witness's leader.
A minimum for every rise was rejected: it would show the relays when each internal entry is committed.

**Cost.** Up to two more minimums in each term of a withdrawn member.

**Unreachable holders.** They do not delay the witness. A session's first read of the store counts as a change of levels, so the new leader withdraws, with its witness.

**Tests.** `new_leader_without_holders_replaces_its_inherited_witness_without_a_write` and `new_leader_with_unreachable_holders_replaces_its_inherited_witness`.
