# The provenance of a report

**Problem.** A restore compared two writes under one ID by their revisions alone. Revisions rise only within one history, and a loss frees IDs. Five open bugs had that cause:
a [reused ID was overwritten](../bugs/followed-restore-drops-revision-silently.md), a followed directory preferred an older backup that it had recorded, a [restored purge erased a renewal](../bugs/restore-repeats-lost-purge.md),
a lost amendment overwrote one from after the loss, and a [rebuild gave a false conflict](../bugs/rebuild-loses-original-checksum.md). Three rounds of rules on the order of the files had each moved the error elsewhere.

**Decision.** Every revision carries two facts, in the store, in backups, in exports and in write copies:

| fact | tells |
|---|---|
| the checksum of the first revision, which the store already had for late retries | whether two lines are of one report |
| the *history*: the number of accepted losses when a client wrote the revision | which of two writes is later |

**A change of the level is no write of the content.** It names [the write whose content it has kept](../bugs/level-change-counts-as-content-write.md), and so does a purge. The content and the level are then ordered separately, by one rule
(`crates/api/src/write_order.rs`): a write's position in time is its history and then its revision, and a first revision precedes every amendment. The store, the choice among files and `backup`'s check all use it.

| the member has | a restored amendment of that ID |
|---|---|
| another report | is a conflict |
| other content, or another level, whose later write has no higher revision | is a conflict |
| any other revision of the report | gives the later content with the later level |
| a purge | brings the report back if its content is later than the purged one, and is a conflict if that is earlier, with another expiry and no lower revision |

A purge keeps its own history, and a restored one spares what it would yield to. The result therefore does not depend on the order of the restores, and the pass that searched the files for replaced purges is deleted.

| option | finding |
|---|---|
| compare only the checksum | It ends the reused ID, and none of the other four. |
| the later history always wins, without a conflict | A pushed level after the loss would silently drop the identifiers that a lost amendment had added. A revision would also have to fall. |
| the checksum in a purge's tombstone | It would outlast the erasure, and let a caller test a guess of the erased content. |
| only the history of the purged content, without the purge's own | A first revision in an older backup of the same history could then bring the report back. |
| the history from the epoch | A replica that applies an entry of 0.6.0 after the upgrade would store another number than its siblings. It comes from `StartHistory`, which only this release writes. |
| a time instead of the history | It is not known in every state, and `confirm-time` can move it back. |

Outcomes have a history too, but only the choice among the files uses it. The member keeps the higher revision, since a foreign backup's history must not make it refuse a client's correction.

**Cost.** A report whose level has changed takes 2 to 12 more bytes. After the first loss, each written report takes 2 more bytes, and its line in a backup 3. A restore no longer needs a second log entry for its checksums, nor a further read of its files.
It keeps about 250 bytes for each amended report instead of 100. During a snapshot transfer, the leader reads each saved report once for its write copy.
An export of an amended report now has the checksum, like a plaintext backup.

**Limits.**

- Amendments and purges of 0.6.0 have neither fact in their backups. The earlier rules decide among such files, and [a doubt is a conflict](../bugs/restore-guesses-order-of-old-backups.md) unless a later loss explains the difference.
- A row [from a source file](../bugs/rebuild-from-source-file-gives-false-conflict.md) with other content is a conflict. A first revision from after a loss yields [to an amendment without an origin](../bugs/amendment-without-provenance-overwrites-reused-id.md) only if that extends it.
- A report that was restored from such a backup and amended again has the checksum of a later revision. The store marks that as assumed, and decides no conflict by it. Release 0.6.0 made no such mark,
  so its rows can give a false conflict, which keeps the member's report.
- Two reports whose first revisions differ only in their levels count as one.
- Release 0.6.0 did not mark its changes of the level, so they count as amendments.
- A purge erases the level too. A report that a lost renewal brings back has the renewal's.
- A retraction names only an ID, so it also erases a report that has reused that ID. Retractions are permanent by design.

**Tests.** `storage::tests::restore_sequences`, `storage::tests::restored_reports`, `provenance_decides_where_the_order_of_the_files_cannot`, and the model test, in which every restore must now exit with 0.
