# `config check` passed although `runtime_dir` was not on a tmpfs

**Found by** the independent tester of a first week's use, a model: the check passed, and the node did not start.

**Cause.** Only the start looked at the directory, because Kubernetes runs the check in an init container with other mounts.

**Fix.** The check applies the start's test of the file system to a `runtime_dir` that `node.toml` sets, or to its nearest ancestor if it does not exist yet.
The container image sets the directory in the environment, which the check still ignores, so the example manifests need no change.

**Cost.** An init container that checks a `node.toml` with `runtime_dir` must mount that directory.

**Test.** `the_check_rejects_a_runtime_directory_that_is_not_on_a_tmpfs`.
