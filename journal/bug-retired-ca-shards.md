# Holders could not refetch shards after a CA rotation

**Found by** two independent testers (of standby answers and membership), both models.

**Symptom.** A member rotated its CA, read `safe` and stopped. A restarted node of a table holder then never became ready, and a rolling
restart lost the table.

**Cause.** A shard carries the signature of the session that built it, for up to an hour. Running holders kept shards of the retired CA,
so the owner saw nothing to rebuild, but a restarted node rejected them.

**Fix.** On each new manifest a holder discards the payloads that no longer verify. Its receipts then list the missing shards, and the owner
rebuilds those, as after any loss. Accepting a retired CA for shards would let a stolen key sign new ones.

**Cost.** A member that retires its CA within an hour of renewing its nodes is uncovered during that rebuild. Holders of release 0.4.0
keep the old shards, and so delay the rebuild until the hourly rotation.

**Test.** `holders_can_restart_after_a_rotation` in crates/publishing/tests/simulation.
