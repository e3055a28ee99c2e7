# A node without its approvals file approved the version that it started with

**Found by** a reading of the threat model, by a model, in 0.4.0.

**Symptom.** A member node whose `manifests/approvals.json` was lost scored under a weaker version that its operator had withheld.

**Cause.** Nothing wrote the file before a node's first installation, so its absence had to mean that the node was new.

**Fix.** `config generate` and `config renew` write the accepted version into the file, and a missing file approves nothing. The node no longer
writes the file before each installation.

**Cost.** A node that an earlier release generated after a weaker version, and that has installed no version since, has no file. It asks for
approval after the upgrade, unless `config renew` or `manifest approve` ran first.

**Test.** `node_without_the_file_has_approved_nothing` in `crates/server/src/manifest_approval.rs`, which replaces the test of the opposite
behaviour, and `a_generated_node_has_approved_the_accepted_version_and_no_later_one` in `crates/setup/tests/steps/nodes.rs`.
