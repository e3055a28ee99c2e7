# A recovery's copies are no votes

## Problem

A fault run reported five `two_values_chosen`, although no client got two answers. The independent tester, a model, traced it: a minority accepts B, the majority chooses A
in a higher ballot, and one of the majority restarts on an old disk. Its recovery copies B and then A. The log stored both like votes, so three nodes listed B under one ballot.
Captured frames showed that the copy sent no share.

## Options

| option | verdict |
|---|---|
| count only each node's last line | Rejected: it hides a real second choice, which overwrites the first on the same nodes. |
| merge the sources before writing, so that B is never stored | Rejected: pages arrive one source at a time, and a copy of B that is later replaced by a vote for A has the same effect. |
| mark copies in the log and the export | Chosen. A vote in a ballot that is held as a copy gets its own record, because it sends a share. |

## Keeping the checkers strict

Copies had stood in for the votes on wiped disks, so ignoring them alone would have hidden chosen values.

| rule | before | now |
|---|---|---|
| another value above a chosen ballot | `bench`: only if a majority lists it; promise check: only in the highest ballot | any vote or copy, in both |
| two values in one ballot | not checked | both |
| an answer without a listed majority | `bench`: may match any accepted value | must match the highest ballot |
| votes on a replaced disk | `bench`: until 2 s before the kill; promise check: none | `bench` reads the replaced directory after the run, so it has all; the promise check exports twice just before the kill |

The promise check uses only the public API, so it misses the votes of the few milliseconds between its last export and the kill. Partitioning the node first would close that gap, and was
dropped: no scenario would then lose a vote whose ballot is still in flight. An answer from such a ballot is still compared with the highest ballot's value.

One of `bench`'s own tests had asserted that a minority's other value *above* the chosen ballot is legal. Paxos forbids that, so it now expects a violation.

Logs of versions 1 and 2 cannot tell copies from votes. Their lines count as votes until they expire.
