# One readiness probe stopped a gateway whose volume had stalled

**Found by** a reader of the code, a model, and reproduced by the independent tester of the store's leads, a model: the node answered 10 of 10 queries before the probe, and none afterwards.

**Cause.** `/readyz` runs on the query thread. To say why the node was not ready, it built the whole status, which lists the quarantines in the data directory. A stalled volume makes a node not ready.

**Fix.** The backend returns the reasons instead of a flag, and a probe reads nothing else. It costs nothing.

**Test.** The test of `/readyz/queries` in the HTTP crate asserts that no probe builds a status.
