# An addition exposed the newcomer after a mere warning

**Found by** a model that compared release 0.6.0 with the promise that no single member's level can be computed.

**Symptom.** After `manifest draft --add NAME`, complete verdicts differed by the newcomer's levels, and incomplete ones gave those of the pair that it joined. The signers got a warning, and the exposed members nothing.

**Cause.** Only the aggregators decided on an addition. The newcomer's seeds are valid whether it is staged or not.

| option | result |
|---|---|
| Let `--add` stage | A single newcomer could never count, even if everybody concerned agrees. Not built. |
| An approval at the nodes, as for a lower k | Stored chains would have unapproved versions after the upgrade. A member that withholds it makes verdicts omit cohorts, which is what exposes its mates. Not built. |
| **A signed consent from each exposed member, before anybody signs** | Nothing changes for nodes or stored chains, and a refusal costs no verdict. |

**Fix.** `manifest contribute`, `assemble` and `sign` refuse a version that adds a counted member, until everybody whom it exposes has run `manifest contribute --accept-exposure`.

**What remains.** A removal needs no consent, because a cheating member must be removable, and its mate must not be able to prevent that. No exact sum hides a lone leaver. A higher cohort size without newcomers needs none either,
since it is how a lower one is reverted. The review names whom both expose. A majority of aggregators that modify their software can sign without consents, as they can unmask every level.

The independent tester of this fix, a model, found [two gaps](reverted-cohort-size-skips-consent.md).

**Tests.** `crates/setup/tests/steps/consent.rs`, and `separate_organizations_answer_a_query_and_admit_a_new_member` for the command line.

**Cost.** With pairs, a lone addition needs a command at three organizations instead of one.
