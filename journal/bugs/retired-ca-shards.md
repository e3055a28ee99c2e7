# Holders could not refetch shards after a CA rotation

**Found by** two independent testers (of standby answers and membership), both models.

**Symptom.** A member rotated its CA, read `safe` and stopped. A restarted node of a table holder then never became ready, and a rolling
restart lost the table.

**Cause.** A shard carries the signature of the session that built it, for up to an hour. Running holders kept shards of the retired CA,
so the owner saw nothing to rebuild, but a restarted node rejected them.

**Fix.** When the owner's next version arrives, a holder discards the payloads that no longer verify. Its receipts then list the missing shards, and the owner
rebuilds those, as after any loss. Until then the payloads cover the absent owner, and a restarted node accepts them from a sibling. Accepting a retired CA
from anyone would let a stolen key sign new ones.

**Cost.** A member that retires its CA within an hour of renewing its nodes is uncovered during that rebuild. Holders of release 0.4.0
keep the old shards, and so delay the rebuild until the hourly rotation. If the CA is retired while the owner is down, a holder that restarts all its nodes at once
cannot fetch the table from another holder.

**Tests.** `holders_can_restart_after_a_rotation` and `owner_that_is_down_stays_covered_when_its_ca_is_retired` in crates/publishing/tests/simulation.
