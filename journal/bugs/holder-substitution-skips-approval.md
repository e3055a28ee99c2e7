# Named holders could be substituted without approval

**Found by** independent testers of membership changes and of set-up, models, in 0.4.0.

**Symptom.** Other organizations took the names of both holders that a member had listed, and got its table and its key. They either joined with
`--runs-aggregator true` and dropped that a version later, or joined in the version that changed the member's own list.

**Cause.** The check looked only at effective holders, and was skipped if the list had changed at all.

**Fix.** Every listed name is resolved, whether or not its owner is eligible. A name needs approval if its owner joined after the last approved
version. A declaration has names but no IDs, so a third order remained: substitute first, and publish the member's pending list afterwards.
A newly listed name therefore needs approval too if it has ever belonged to other keys.

**Test.** `a_substituted_holder_needs_approval_however_it_becomes_one` in `crates/manifest/tests/declarations.rs`.
