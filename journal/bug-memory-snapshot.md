# A machine that is resumed from a memory snapshot passes as current (open)

**Found by** a review of the design of [attestation](attestation.md).

**Why no local fix exists.** The snapshot restores the disk, the marker and the boot ID together, so the node has the same inputs as after a pause. Only other machines can tell.

**Partial fix.** A store compared its log with the witness only when a run started or began to lead, and a resumed process does neither. It now does so at each reread, every 2 s.
A group that has lost acknowledged reports is then behind, instead of answering without them for ever. `running_group_falls_behind_once_the_witness_is_ahead_of_its_log`
shows that with a witness that is moved ahead. No real snapshot was resumed.

**What stays open.**

| case | why |
|---|---|
| A resumed group answers until that reread. | Closing the window takes a read from a majority of the relays before each batch, which does not fit in 200 ms. |
| Its leader writes past the witness before the reread. | A witness has a leader and an index, and a resumed leader reuses both. A hash of the entry does not fit in the stamp that relays of 0.4.0 store. |
| An aggregator has forgotten a vote. | Two quorums may share only that node, so the second one has no evidence of the vote. Quorums that share two nodes would tolerate one failure fewer. |

A hypervisor's generation ID would show some resumptions, but not that of a process checkpoint.

**Test.** `known_issue_disk_from_a_memory_snapshot_is_not_attested`, which is expected to fail.
