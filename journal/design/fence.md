# Fencing stale member nodes

## The problem

Five known issues had one cause: a stale node had to notice by itself, from committee 0's witness, that it was stale.
[Old nodes of a restored member answered](../bugs/abandoned-group-answers-live.md) other committees, and [served reads after a restart](../bugs/superseded-node-serves-old-reads.md).
A cut-off node [accepted a revoked token](../bugs/isolated-node-accepts-revoked-token.md) for an hour, and old disks [revived one](../bugs/lost-leader-drops-revocation-witness.md).
A history number from another committee blocked reads. Four patches had each closed one path: an isolation timer, a pause detector, a witness read every second, and epochs that other committees announced.

## Options

Only the last was built. The others were rejected by argument.

| option | result |
|---|---|
| a lease on committee 0's witness | Its outage stops every other committee. |
| a signed (history, revocation count) in every query and batch reply, checked by coordinators | It changes four messages of each query. Stale nodes are honest, so they can check themselves. |
| the same pair, read on each link | A count says that some token is revoked, not which. A node that lacks it must refuse all tokens, and a member that has lost its token files must refuse them until an operator acts. Two sites can reach one count with different sets. |
| a copy of the minimums on the disks of other committees | It needs a second recovery protocol. The acceptor has one. |
| **a grow-only set of opaque tags in the acceptors' metadata** | chosen |

A tag is 8 bytes of a keyed hash of "history n has ended" or "token h is revoked". Merging is a union, no signature is needed, and a node learns which token to refuse.
A tag is stored on a majority of *every* committee, so a majority of *any one* shows it. One lease therefore serves all committees, and a lookup checks one clock reading and two atomics, as before.
Requests share the frames of the pings. Their CPU cost on processes was not measured. On 48 seeds of the simulator's load `noisy`, 99.987% of the queries got a verdict with them
and 99.974% without, at 5.3 frames for each query in both, and 5.2 against 5.1 cores. The test of that load, whose limit is 99.99%, missed it narrowly with this change. Its seeds and limit were kept.

- A history's tag is written only after a witness of the next one was read. Otherwise an acceptance that was never acknowledged would stop the real site.
- The tag of the token `config` names its history. Without that, a member that had revoked it and then lost every disk could not run its restore.
- A store whose history has ended is *behind*, even if committee 0 has lost the witness. The script of the known issue expected that empty store to be current and to serve reads.
  Raising its number automatically was rejected: an abandoned site would do the same, and replace the real one.
- A revocation that all nodes of the member have applied is acknowledged without its tag, because the manual promises that no other organization can prevent it. Every node writes the tag later, without a leader.

## Attacks

The independent reviewer of the design, a model, found these by reading.

| attack | answer |
|---|---|
| An acceptor replies, loses its disk, and recovers from peers that get the tag afterwards. | A majority must have held the tag at one instant, which takes a second round. The proposed equal epochs were rejected: an idle acceptor confirms no new epoch, so no lease might be granted. |
| A replaced process, and a node that missed the write, form a majority. | Replies carry the known recoveries, and a majority with a superseded process does not count. |
| A writer with an older manifest omits a new committee. | A reply with a newer manifest version stores nothing. |
| Full fences of 1,024 members exceed a recovery's frame. | The table is limited to 12 MiB, and each member keeps room for 512 tags. A member can still cause 4,608 rewrites of the metadata. |
| The metadata grows on a full disk. | Such an acceptor adds no tags. |
| Replaced machines are not among "all nodes of the member". | They learn of a revocation only once a current node reaches their committee. |

The first version counted every committee with addresses. A simulator trace exposed that: only routed committees have had a handover, so only they count.

A cheating aggregator can fill a fence with meaningless tags as the source of a recovery. That member's `accept-loss` then gets 503. No fix was tried.

## What has no fix

The same reviewer checked these arguments.

- A node that has reached no aggregator since the restore has the inputs of an outage of the aggregators, in which the manual promises reads. Refusing is possible, but breaks that promise.
- Such a node has the same inputs with and without a revocation, and must serve status and attestation.
- A revocation is lost if all its copies are rolled back before any aggregator was reachable.

The first and the last are now [refused](../bugs/unfenced-reads-and-revocations.md) instead.

## The connections that a restored member did not open

An earlier script started the new node 0 while the old node 0 ran, and waiting for its connections timed out in 5 of 6 runs. The transport keeps one connection for each node ID and closes
the older one, so the two processes displaced each other on each link. This was traced by reading. The new test pauses the old node first.
