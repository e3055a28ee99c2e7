# An aggregator that could not store a manifest version stayed ready

**Found by** the developers, while they fixed [the same fault at a member node](unsaved-manifest-is-not-used.md).

**How it showed.** With a full or failing `manifest_dir`, an aggregator stayed on the previous version, and so cast no vote under the new one. `/readyz` gave 200, and only the log had the cause.

**Cause.** The failed write was only logged. A version that no peer had yet was not tried again.

**Fix.** The node is not ready, and names the version and the error. It keeps the file, and repeats the installation every second. It still uses a version only once that is stored.

**Cost.** A rolling restart waits for such a node. **Test.** `an_aggregator_names_a_version_that_it_cannot_store_and_installs_it_later`.
