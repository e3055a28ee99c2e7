# A decision log that never opened again

**Found by** an independent tester of crashes, a model. A newer backup was copied over an aggregator's directory. The node then reopened its store
every 2 s, and blamed an intact file. The same tester saw by reading that a segment which gives EIO is retried for ever.

**Cause.** A record's file is found by its log offset, and segments of two histories covered the same offsets. No error of an opening ever escalated.

**Fix.** A segment ends where its successor starts, and the rest counts as corrupt. After three failures in a row, blocks that give EIO, EBADMSG or EUCLEAN count
as corrupt too. Either makes the disk a bad one, whose values a recovery fetches from the peers. Errors such as a missing permission never drop data.

**Cost.** A disk whose reads fail for over 6 s, while its directory can be synced, loses its attestation, [unless the committee needs it](read-errors-alter-log.md).

**Tests.** `segment_that_overlaps_its_successor_ends_where_that_starts`, `unreadable_segment_fails_the_opening_unless_its_blocks_are_skipped`.
