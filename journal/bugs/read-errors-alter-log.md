# Read errors for a few seconds marked an intact log as damaged

**Found by** a developer, a model, who looked for other causes of [a refused attestation](interrupted-deletion-alters-log.md).

**How it showed.** One of three aggregators was down, and another's segments gave `EIO` for 12 s. After the errors had ended, no query got a verdict, and `attest` was refused.

**Cause.** After three failed openings, [unreadable blocks count as corrupt](unopenable-decision-log.md). That marks the disk as altered, although no peers could restore it.

**Fix.** Blocks are skipped only while t peers vote or, [after 5 minutes](read-errors-delete-votes.md), all are reachable, so that the recovery does not need the local disk. Otherwise the node keeps trying to open the whole log.

**Cost.** A node with a bad sector is no source for its peers until then, but it could not be attested anyway. If a peer stops between the skip and the recovery, the outage lasts until it returns.

**Test.** `unreadable_blocks_are_skipped_only_if_peers_can_restore_them` has the rule. The scenario was run by hand, with a preloaded library.
