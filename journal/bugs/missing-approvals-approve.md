# A node without its approvals file approved the version that it started with

**Found by** a reading of the threat model, by a model, in 0.4.0.

**Symptom.** A member node whose `manifests/approvals.json` was lost scored under a weaker version that its operator had withheld.

**Cause.** Nothing wrote the file before a node's first installation, so its absence had to mean that the node was new.

**Fix.** `config generate` and `config renew` write the accepted version into the file, and a missing file approves nothing. The node no longer
writes the file before each installation.

**A regression, and its fix.** The independent tester of these fixes, a model, found that the first version stopped members at the upgrade: a node that
0.4.0 had generated after a weaker version has no file, and the [stricter rule for holders](holder-substitution-skips-approval.md) judged old
versions anew. A node now stores, once, what 0.4.0 took as approved, and marks its directory. Only after that does a missing file approve nothing.

**Test.** `node_that_has_lost_the_file_has_approved_nothing` and the two tests of the upgrade in `crates/server/src/manifest_approval.rs`, and
`a_generated_node_has_approved_the_accepted_version_and_no_later_one` in `crates/setup/tests/steps/nodes.rs`.
