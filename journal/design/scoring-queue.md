# Levels as acknowledged writes, and one replicated scoring queue

## The problem

Five known issues had two causes.

| issue | cause |
|---|---|
| A [crash just after a new level](../bugs/crash-after-level-change.md) left the previous one in the cover. | The level showed in verdicts before it was published. |
| A [polling service's](../bugs/polling-scorer.md) fallback level counted; a [follower restored it](../bugs/delegated-recheck-lowers-level.md); a hanging identifier or an outage [dropped repeated calls](../bugs/recheck-retry-regressions.md); a failing identifier [blocked a restore](../bugs/restore-drops-service-levels.md). | Levels could only be pulled, and what had to be pulled lived in each node's memory: three schedules, a takeover by stall detection, and sweeps that repaired their loss. |

## Options

| option | result |
|---|---|
| Call the service once, before the save, and delete all repeated calls. | Rejected: a save would fail while the service is down, and every existing service would need a new method. |
| Patch the in-memory retries a third time. | Two attempts had six regressions. |
| Let clients send and push levels, and replicate the calls that remain. | Chosen. |

## A report's own level

A push is an amendment of one field, so it has the revision, the write gate and P4 of any write. Revisions have 53 bits, so a pusher can use a time and need not read first.

A report with its own level is in no feature of the scorer. With it included, a new report of level 1 would have raised an old report to 4 under `recency_decay`.

The record needs no conversion: the new fields are an eighth variant of the category's enum. Rewriting every record, as for directory version 2, needs a second copy of the store.

The import column is `report_level`, also in JSON Lines. Reading `level` would have changed the meaning of old files, even of one in the exact shape of an export.

## The cover first, live answers second

An earlier prototype of this order was dropped, because "after a crash 50 ms after the service's reply, the cover still had the previous level". That is true, and it was the wrong
criterion: such a level is an unacknowledged write, and its row is still queued or its answer committed. What must not happen is that a verdict shows a level and later ones fall back for the whole outage.
That prototype also needed a second lookup. Now the previous level is four bits of the index entry, selected without a branch.

Between publication and activation, a covered answer can be new and a live one old. That is within the 5 s of P4, unless the activation stalls. A node therefore declines lookups if levels have been pending
for 5 s, or since before an outage of the group. It does so only while it reaches the relays: without them no cover is used, and nothing could end the wait.
The first idea was to decline after any change of the Raft membership. Every restart of a follower is one, so the rule uses the generation.

Answers are committed on a majority, as before. Requiring three copies would freeze all levels while one of three nodes is down.

## The queue

Only the leader dispatches, and followers merely call their instances for it. That removed the takeover, competing replies, and the exchange of each sweep's refusals.

The rows are ordered by attempt, and then by due time. A late answer skips the attempts that have passed, so an import's rows leave the first lanes after one pass.
Each lane remembers its first due time, so a read passes no tombstones. The price is up to 18 replicated row updates for each changed identifier, where repeated calls used to write only a changed level.

The journal of the last attempt demanded that nothing be inferred from a closed connection without a successful control call. A failure now splits only the batches in flight, in memory,
and nothing but control calls follows until one succeeds. The dispatcher's tests run the six regressions in virtual time:

| regression | then | now |
|---|---|---|
| A service exits on one identifier, and is unavailable after each start. | 20 exits in 47 s | 5 |
| A new report after the service had hung | 48 s at the fallback level | The outage blames no identifier. Every due call is answered within 2 s of its end, plus the timeout of the calls that hang. |
| An outage of 94 s behind a proxy | 40% stale 190 s later | the same test: none after 2 s |
| Identifiers stay excluded at the leader. | for a minute | No identifier is excluded at a node, and the preferred instance returns with its first control call. |
| A follower lowers a level in a retry; or discards a new round. | | Followers decide nothing, and the hold below applies to every answer. |

Waiting for timeouts while splitting 1,000 identifiers twice would hold 31 of them for 20 s. An overdue call is split while it continues, which makes that 2.2 s. The cost is three hanging calls at the service instead of one,
and duplicate work for a slow service until its first long call has succeeded.

## Instances that poll at different times

| rule | why not |
|---|---|
| Other instances only raise levels. | A fallback level can be above the case's. |
| A majority of the instances decides. | The majority may not have polled. |
| Protect every level. | After a change of leader, a correct decrease would wait for no reason. |
| Protect a level until its instance returns. | A replaced machine never does. |

A level is held for ten minutes, and only if it has replaced an earlier answer, which is the evidence of a poll. The hold is in the row, so it survives a second report, a sweep and a change of leader.
A later `rescore` ends it, or that command could not lower a level while the first instance is down.

## What has no fix

- Before its poll, an instance's fallback level is a valid reply. The argument is in [the earlier entry](../bugs/polling-scorer.md#what-stays-open). Pushing avoids it.
- An instance that has not polled, and is asked after ten minutes or in a rescoring, equals one whose case was downgraded.
- A backup from before version 3 has no service levels. An identifier on which the service fails gets a provisional level from it, as a new report would.

## The attack on the design

The independent reviewer of the design, a model, read it against the code, and agreed with the first argument above.

| finding | answer |
|---|---|
| Index files of 0.2.0 have a save time in the bits of the own level. | Index version 3 clears them. |
| After a push, a repeated import would get conflicts. | A save does not compare the levels of different revisions. |
| A restore onto old disks must apply a higher revision. | It does. |
| An export has no revisions, so after a rebuild from one a delayed push applies again. | True; a backup has them. |
| What ends the declined lookups if the gate cannot open? | The publisher withdraws after 2 s, which opens it. Without the relays, nothing is declined. |
| A retraction between publication and activation must override the previous level too. | It does, since both levels are in one index entry. |

Another model asked for a bound on the pending levels in a large sweep. The leader takes no further jobs while 50,000 are pending.
