# Leads without a reproduction

The [known issues](../README.md#known-issues) list the reproduced bugs. Independent testers, all models, left these leads.

| part | lead | evidence |
|---|---|---|
| tokens | A node that was paused across a revocation served one query on resuming, with a token revoked 3.1 s earlier. | seen once |
| store | A node that was cut from one of its two siblings failed its reads. | seen once, before the last change of handovers |
| store | Restoring 30,000 retractions took 61 s on a current store, and 3 s on one that was behind. | seen once |
| store | The marker `equivalents-1` may be stale after a rollback to 0.4.0. | read |
| aggregators | After a sync error of 0.2 s, a node did not vote until two stalled peers of five resumed. | seen once |
| aggregators | A rebooted node's assumed epochs can be merged as real ones, so that an absent node needs `attest`. | read |
| aggregators | The limit on a peer's watermark is skipped while the committee's clock is unknown, and follows that peer's clock while only two are known. | read |
| standby | A few verdicts were incomplete just after a cut between an aggregator and members had ended. | seen twice |
| upgrade | A member of 0.4.0 under a manifest of format 3 has its queries refused, while `/readyz` gives 200. | seen once |
| scoring | A delegated recheck may lower a level if the follower's instance has not polled yet. | read |
| import | `pending`, `tbc` and an unquoted `O'Neil, Mary-Ann` give devices, and an expiry of `01/01/70` means never. | dry runs |
| import | Reordering two aliases of one email address changes a row's derived ID. | dry run |
| import | These are rejected, although they are valid: `Pixel7`, `Acc-12345678`, `-05:00 Eastern`, and a device that looks rounded in an export of 0.4.0. | dry runs |
| import | Deleting a row with a Java-form address, as its rejection advises, loses its other identifiers in a later rebuild from that file. | read |
