# A machine that is resumed from a memory snapshot passes as current (open)

**Found by** a review of the design of [attestation](attestation.md).

**Why no local fix exists.** The snapshot restores the disk, the marker and the boot ID together, so the node has the same inputs as after a pause. Only other machines can tell.
A store's witness does so when a run starts, but a resumed process starts none.

**Test.** `known_issue_disk_from_a_memory_snapshot_is_not_attested`, which is expected to fail.
