# A machine that is resumed from a memory snapshot passed as current

**Found by** a review of the design of [attestation](../design/attestation.md).

**Why no local fix exists.** The snapshot restores the disk, the marker and the boot ID together, so the node has the same inputs as after a pause. Only other machines can tell.

**Partial fix in 0.5.0.** A store compared its log with the witness only when a run started or began to lead, and a resumed process does neither. It now does so at each reread, every 2 s.
A group that has lost acknowledged reports is then behind, instead of answering without them for ever. `running_group_falls_behind_once_the_witness_is_ahead_of_its_log`
shows that with a witness that is moved ahead. No real snapshot was resumed.

**What that left open.**

| case | why |
|---|---|
| A resumed group answers until that reread. | Closing the window takes a read from a majority of the relays before each batch, which does not fit in 200 ms. |
| Its leader writes past the witness before the reread. | A witness has a leader and an index, and a resumed leader reuses both. A hash of the entry does not fit in the stamp that relays of 0.4.0 store. |
| An aggregator has forgotten a vote. | Two quorums may share only that node, so the second one has no evidence of the vote. Quorums that share two nodes would tolerate one failure fewer. |

A hypervisor's generation ID would show some resumptions, but not that of a process checkpoint.

## Cookies in the transport

A resumed process cannot continue a TLS session that has advanced. Every peer that heard it after the snapshot therefore needs a new handshake, and that is the place for the check.
One mechanism then serves acceptors, relays and stores. "Memory snapshots" in `docs/protocol.md` has the rule.

| option | verdict |
|---|---|
| cookies in the query protocol's pings | Rejected: the store and the relays have their own links, and frames precede the first ping. |
| the peer reports how many frames it has received | Rejected: it costs no bytes, but any member could end any aggregator's process with a false count. |
| an authenticated counter that follows time | Rejected: the resumed process writes to its dead connections for 3 s, and passes the number that its peers hold. |
| a counter that advances only after received data | Better, but unread bytes in the restored socket let it reuse a few numbers. |
| the same with a nonce from the clock, and the last 16 cookies in memory | Chosen. A random generator would be replayed by the snapshot. |
| recover inside the process | Rejected: every cache, lease and promise is suspect, and a restart already handles an old disk. |

A cookie takes 36 bytes and one hash, at most ten times a second on a link. The handshake needs no further round trip.

**Limit.** Until the process reaches a peer that holds a later cookie, its inputs are those after a pause, in which it must vote. That lasts if those peers are down, cut off or restarted, or if the original
ran for under 100 ms after the snapshot. A cookie in every write would close only the last case. Refusing would need every node in each quorum.

**Tests.** `any_cookie_from_after_a_snapshot_proves_its_resumption` copies the real state, and `resumed_memory_snapshot_exits_without_its_markers_and_then_recovers` injects its loss into running nodes.
No real snapshot was resumed. The former expected failure asked a node to notice the snapshot from its own files, which is impossible, and is removed.
`known_issue_resumed_group_answers_until_it_has_read_the_witness_again` shows the limit.

## A restart overwrote the proof

A review of the limits, by a model, found that a peer kept one cookie for each node. If the node restarted between the snapshot and its resumption, as it does when the machine is first tried the ordinary way,
the peer returned the later process's cookie, which proves nothing to the resumed one.

A cookie now names its process, and a peer keeps and returns the last one of each of a node's last four processes. The handshake has 96 more bytes in each direction, so the framing has version 3.
Having the dialer name its process first would need no bound, but another round trip. The test is `peer_keeps_the_proof_across_restarts_of_the_node`.

The hypervisor's generation ID is still not read. No machine with one was available to test it on, and it misses a process checkpoint.
