# A member node that could not store a manifest version went on under the previous one

**Found by** the independent testers of the core and of the operator's tools, both models, separately.

**How it showed.** The volume of one node's `manifest_dir` was full, and a version was published. From 15 s later the node refused every query while `/readyz/queries` gave 200. If it led the store, a new
maximum report age was never applied, so complete verdicts were wrong, and every member's flag details failed.

**Cause.** A node used a version only once it was stored, and only logged the failure. Readiness, the leader's fitness, the uplink role and forwarding all assumed that a node's version is the newest.

**Fix.** A member node uses a verified version from memory, and repeats the write every second. A restart before that is a start from an older disk, which a node tolerates: it fetches the version again.
`PUT /v1/manifest` still fails until the version is stored. The testers' other proposal, a state "has an unsaved version" that each of those four rules would test, needs more code and still loses the node.

An aggregator still stores first, since its attested disk must have every version under which it has voted, and a committee tolerates one that lags.

**Cost.** A version is verified twice. **Test.** `chain_grows_in_memory_until_the_directory_is_writable`.
