# A withdrawn manifest version corrupted every sum

**Found by** an independent tester of membership changes, a model. A new member's nodes kept a withdrawn version with the number of its
replacement. All nodes were ready, no query got a verdict, and the invalid sums were chosen for good.

**Cause.** Nodes compared only version numbers, and masks are keyed by the manifest's hash.

**Fix.** With `nilhaven-query/4`, a node sends its newest version's hash on each connection, and before it uses a new version. Frames of a
peer with another chain reach no state machine, which covers pings, batches, votes and recoveries alike. A node that is not ready names the conflict.

**Cost.** A new wire version; `nilhaven-query/3` is still accepted. A node of release 0.4.0 with a withdrawn version is not noticed.

**Tests.** `node_with_a_withdrawn_version_is_ignored_and_names_the_conflict`, and those of `manifest_conflicts.rs`.
