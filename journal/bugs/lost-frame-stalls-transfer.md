# One lost frame stopped a node's catch-up for 15 minutes

**Found by** the [simulated store](../design/store-simulation.md), with seed 141 of its first version.

**How it showed.** After all faults had ended, a voter answered heartbeats, but got no entries and stayed unready. Its leader's compaction did not finish either.

**Cause.** The leader gave each request about a snapshot 900 s, because the receiver may be installing one. The links drop a frame when a queue is full, and rely on the caller's timeout.

**Fix.** Each such request has the 20 s of a chunk. After a timeout the leader asks for the receiver's status again, which waits for any installation. An installation so has no limit any more.

**Test.** `transfer_continues_after_a_lost_response`.
