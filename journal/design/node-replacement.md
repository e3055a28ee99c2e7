# Saves while a node is replaced, and transfers that resume

**Problem.** An acknowledgement needs three disks, so a group of three saved nothing while one node received a snapshot: 27 s at 20 million identifiers, and minutes for the largest member.
Any interruption, even a leader's pause of 3 s, made the transfer start over.

## The third copy

| option | finding |
|---|---|
| acknowledge with two copies meanwhile | It breaks the promise of three disks. |
| let Raft install the snapshot's position at once, and append before the state arrives | The node's log would then be as high as any, without a state. Recovery, attestation and admission compare logs, and each would need an exception. |
| **a file for each committed write, outside Raft** | Chosen. Only the leader's count of copies changes, and only with three nodes, where both complete nodes then have each acknowledged write. |

A copy that nothing reads would be no copy. So a node whose copy is not in the group's history commits it again, after the restore and [before the new history starts](../bugs/write-copies-dropped-or-late.md).
The witness counts the copies too. Otherwise the loss of both complete disks could pass unnoticed.

The loss of both other disks during a transfer still loses what the new node had not received, as it always did. The copies keep the writes of that time.

An import could outrun the transfer, and make the leader purge the entries after the snapshot. Large writes therefore get copies only while the log is under half of its limit, and then wait as before.

## Resuming

| option | finding |
|---|---|
| send the engine's files | Replicas merge independently, and each encrypts under its own key. |
| continue from any newer snapshot, and compare ranges by hash | Random report IDs change every range. |
| **the receiver fetches from the first sender, which keeps its snapshot open** | Chosen. A new leader lets it finish, and then appends the entries up to its own snapshot, which is what Raft believes it has sent. |

Records are fetched after a key, and ingested in segments of 64 MiB, so the last key on disk is the position after a crash. The index can be read only once. It goes first, so a crash during it loses little.
A restart of the sender closes its snapshot, and the transfer starts over. The engine keeps no snapshot across a restart, so resuming would need a second copy of the state on the sender's disk.
`known_issue_restarted_source_continues_a_transfer` is expected to fail.

## Measurements

A member of three nodes with 4 million identifiers in 2 million reports, which take 470 MB. A follower was killed, emptied and started, while one client saved reports in a loop.
The cluster ran on one machine with 32 cores at load averages of 60 to 150, so the times to ready say little. The old build had LTO, and the new one had none.

| | before, two runs | after, three runs |
|---|---|---|
| longest save | 16.0 s, 18.7 s | 1.02 s, 1.03 s, 1.02 s |
| until the node is ready | 15.4 s, 18.6 s | 10.0 s, 11.1 s, 7.1 s |

A save took up to 1.04 s without a transfer too. In one more run the receiver was killed at 250 MB, after 2.8 s. It resumed, and was ready 5.0 s later.

One run on separate machines emptied the leader of a member with 105 million identifiers, at 17,000 queries/s. The node was ready after 577 s, and resumed after a kill.
The longest save took 6.1 s, for 5 s of which the node was down, and none took over 1.5 s afterwards. The transfer ran at 35 MB/s, since each chunk was read only on request.
