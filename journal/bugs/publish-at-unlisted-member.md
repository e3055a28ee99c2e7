# A member that published its own removal was told that it had succeeded

**Found by** an independent tester of membership changes, a model, in 0.4.0.

**Symptom.** `manifest publish` exited with 0, but no aggregator got the version, and the removed member kept querying.

**Cause.** A node announces only versions that list its organization, and the command checked nothing after the upload. A newcomer's nodes, which no
peer trusts yet, got the same message.

**Fix.** The command succeeds only once a node reports the version as its own and has a link to an aggregator. Announcing unlisted versions
would have fixed the removal, but not the newcomer.

**Test.** `publication_fails_at_nodes_that_cannot_pass_the_version_on` in `crates/nilhaven/tests/end_to_end/consortium/publishing.rs`.
