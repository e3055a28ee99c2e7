# An end-to-end test sent a request before its node listened

**Found by** CI: `node_with_corrupt_store_files_answers_only_with_every_report` once failed with "connection refused" at the node that it had restarted.

**Cause.** A member node opens its links first, and its HTTP port only when it has quorums and a ready store, which it checks every 20 ms, or after 1 s. So it can count in a verdict before it listens.
The test took such a verdict as proof that the node listened. About 50 other calls start a node without waiting.

**Fix.** The harness's `send` waits while the connection is refused. Nothing has been sent then, so no request is repeated, and a node that has exited still fails the test. `try_send` is unchanged.

**Check.** With 1 s added before the node binds its port, the test failed in 3 of 3 runs before the fix, and passed in 3 of 3 after it.
