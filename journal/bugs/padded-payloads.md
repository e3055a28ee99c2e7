# Padded payloads could exhaust a holder's memory

**Found by** a model that read the holder's memory accounting.

**Symptom.** A holder accepted a payload with 100,000 MACs. It keeps the MACs and envelopes of up to 4,096 shards of an owner, but counts only plaintext towards its memory limit.
An owner or a relay could pad each shard to a frame's 16 MiB. That was not run on processes.

**Fix.** A holder refuses a payload whose header and MACs exceed 16 KiB.

**Test.** `payload_that_is_padded_with_macs_does_not_open`.

**Not changed.** Holders do not compare a table with its declared capacity, because that is a lower bound, and most members declare none. An upper bound would uncover
every member that outgrows its declaration. An oversized table is [declined](../../docs/standby.md#memory) before smaller complete ones.
