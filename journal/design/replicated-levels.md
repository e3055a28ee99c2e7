# One replicated level per token

## Problem

A member's live answer and its standby table must agree, or their difference leaks. In 0.2.0 a level depended on the
node's own `[scorer]` table, on the batch's date, and on whether a service answered within 15 ms. The choices below were
made by argument; only the last section was measured.

## Where the level lives

| option | cost |
|---|---|
| store the level in each index entry | a new scorer, and each day's decay, rewrite up to 350 million entries on every replica |
| compute it from the entry, a replicated scorer and the bucket's day (kept) | three comparisons per lookup |

Only a service's level is stored, in three bits of the entry that store time never reached. Index files of 0.2.0
therefore need no rewrite.

## Tables are keyed by the token's hash

I expected to scan tokens by prefix, but the index keeps only a 96-bit hash. The whole token, the features and a service
level need 163 bits, and three entries per cache line allow 160. The migration would also have to rebuild each index
from the records. Keying the tables by the same hash needs neither, and makes both answers agree even on a false match.

## A scan at one log position

Building and sending a shard takes seconds, while writes and versions go on. A log of every change, cut at each commit,
would grow with each report on a hot token and throughout an import. Instead `BeginShard` fixes the position, and from
then on the state records each changed token's first level. The scan reads the live index and substitutes those.

My first version forgot a change once the level had returned to its base. That is right for a delta and wrong for an
open build: the scan may have read the level in between. Such rows are now dropped at the commit.

A cuckoo insertion can move an entry behind a scan, so the scan holds the index's writer lock, for one 64th at a time.

## Whose scorer

With the leader's table, a rolling restart would change levels back and forth with leadership, and discard the shards each
time. A command would have broken the documented procedure of editing `node.toml`. The majority's table changes once.

## Replies of a service

A row per changed identifier holds the log index of the change, and a reply names the index at which it was read. That is
not enough with two callers: one reply deletes the row, and an older one then finds none. So a reply is also void if any
other was applied after its read.

A follower calls its own instance after 3 s without progress. Moving leadership instead would have let a broken service
disturb writes and publishing.

Not solved: a sweep stops at an identifier on which every instance always fails, because that cannot be told from a failed
service. Changed identifiers pass it, since the batch is halved after each refusal. [scoring-gaps.md](scoring-gaps.md) covers the levels
before a reply.

`tonic` gives a malformed reply the same type as the service's own error, and no source. 0.2.0 dropped both messages, because
the service's may quote an identifier. The client now removes `grpc-message` from the response, so any remaining text is local.

## Positions across restores

A group that is restored into empty directories starts again at low terms. Taking the generation from the wall clock would
fail when a clock is set back. A position instead starts with an epoch, which the leader raises past any that it hears of.

## Measured

`measure_store levels`, release build without LTO, on a shared 32-core virtual machine at load average 80 to 95. It reads
32 MB between batches. Median nanoseconds per token, for batches of only misses / only matches:

| tokens | batches of 20 | 250 | 1,000 | scan of a quarter |
|---|---|---|---|---|
| 3.4 million | 448 / 446 | 163 / 162 | 103 / 103 | 7.5 ms |
| again | 415 / 419 | 144 / 145 | 107 / 108 | 12.5 ms |
| again | 409 / 414 | 169 / 173 | 121 / 122 | 8.4 ms |
| 50 million | 245 / 248 | 140 / 140 | 101 / 101 | 727 ms |

A cold call has a fixed cost of 3 to 7 us, which I did not break down. At 5.3 million lookups per second over all members,
these times are 0.5 to 0.9 cores with batches of 250 or more, and up to 2.4 with batches of 20. The control loop in
[index.md](token-index.md) takes 33 ns with 1.3 GB, so this is not at the limit. I did not time 0.2.0 beside it.
